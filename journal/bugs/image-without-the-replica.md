# `recover` left a range whose restored voter had lacked its replica

**Found by** a random run of an independent check of recovery. A script that restores 4 of 5 metadata nodes from images two recoveries old repeated it in 2 of 3 runs.

**Symptom.** `recover` exited with 1, again and again: "every range has a quorum". The only printed remedy, `confirm-disk`, would have ended the recovery of a disk that was known to be restored.

**Cause.** A range had one intact voter, one replaced store, and one restored store whose image predated the range. All replicas of that image were fenced, so the disk stopped
being stale. The leader then sent it the replica, whose recovery needed the replaced store. Without the stale flag, `recover` took the range for one that awaits a confirmation.

**Fix.** A disk that was stale in this boot is stale again whenever one of its replicas recovers, and no confirmation trusts it.

**A wrong guess.** The worker dropped the witnesses' fences from the boot response, so replaced replicas could elect leaders until a peer or a resumption fenced them.
That is fixed too, but the logs showed that the replicas had been fenced in time.

**Tests.** `TestRestoredDiskIsStaleWhileAReplicaThatItLackedRecovers`, `TestBootResponseHasTheFencesOfEveryBatchOfSpans`. The script passed 6 of 6 runs.

**Cost.** Until its next restart, `confirm-disk` has no effect on a node that has recovered from a restore.
