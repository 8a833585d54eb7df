# `safe-to-stop` passed, and `status` was healthy, beside a hung disk

**Found.** Suspected by a reviewer, and shown by an independent tester with a frozen file system.

**Cause.** The controller asked whether the disk's node answers. A node fails a hung disk only after 2 minutes.

**Fix.** Heartbeats already carried the age of each disk's oldest write. It now includes the creation of a member, and a stall of the disk's monitor, which is all that touches an idle disk. From 10 s the disk's members do not count for the probe, and `nodes_unreachable` makes the cluster unhealthy. Below that the probe waits until the writes that began before it have ended, so a hang of a second does not pass either.

**Rejected.** Treating such a disk as offline in the planner would also seal its volumes and change what repairs and releases assume about a live node. A short limit without the wait would make the probe fail on busy disks.

**Cost.** In the first 10 s of a hang, the probe fails for every storage node.

**Test.** `TestNodeIsNotSafeToStopBesideAHungDisk`, `TestUnfinishedWriteIsNoEvidenceAndThenDegrades`.
