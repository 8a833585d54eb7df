# An unread disk with the last copy was reported as decommissioned or drained

**Found by** reading the fix in [former-member-with-the-last-copy-was-ignored.md](former-member-with-the-last-copy-was-ignored.md), and reproduced on real processes.

**Symptom.** A replaced holder had the fourth remaining shard of a 4+3 volume. Its node was silent across a change of controller, or its disk had failed.
`node decommission` exited with 0 in both cases, and so did `disk drain` of the failed disk.

**Cause.** No record lists a member that was replaced from complete sources. The planner forgets it when its disk fails, and a new planner finds it only by an inspection.

**Fix.** A disk that has not been inspected in this term and boot, or whose stale member was forgotten since, may hold a former member of any sealed volume.
It is neither drained nor removed while any volume may need one. The blocking cause names the volume.

**Cost.** While a volume is unreadable or lacks a referenced chunk, this also blocks dead nodes and failed disks that never held it, indefinitely if the loss is permanent.
Their members are still rebuilt. Starting the node with an empty directory in place of the disk releases it. Each check of such a disk scans the volume table while a volume is degraded.

**Rejected on paper.** Listing every former member in its record is exact, but changes the records and misses earlier replacements.

**Test.** `TestUninspectedDiskIsKeptWhileAVolumeLacksSources`.
