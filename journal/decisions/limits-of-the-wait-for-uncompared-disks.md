# The wait for uncompared disks is both too wide and too narrow

**Found by** an independent check of that wait. The first is open.

- **Too wide, a regression.** A record keeps the IDs of uncompared disks from separate repairs, also after the disks are replaced. After two cluster restarts with one failed disk each, later drains of failed disks wait,
  and so does the decommission of a dead node that had one. The wait stays, because without it a drain gave up last copies. A fix could record which disks one comparison omitted together.
  `TestKnownIssueReplacedDiskBlocksALaterDrain` starts from such a record, so it must then describe two repairs.
  Two smaller fixes in the planner were rejected on paper, because each can lose data:
  - Ignoring the IDs of replaced disks. One comparison beside an erased disk, a failed disk and an old image leaves the same record, and there the failed disk has the last copy.
  - Deleting a single ID once its volume is complete. A replaced disk can be put back, and its ID is what keeps its unread records, and has it searched beside an absent member.

  The planner cannot tell the two histories apart, so a fix needs a new field that the storage nodes' repairs maintain. That was not tried.
- **Too narrow.** The wait omitted stopped nodes, which is [fixed](../bugs/decommission-of-a-stopped-node-released-a-failed-disk.md).

**An independent check of the two later fixes** found three more limits on real processes. There was no time to attempt a fix.

- A node whose only disk fails exits without reporting it, and a controller of the previous release stores no such report. Both decommissions release the last copy. `TestKnownIssueUnreportedDiskFailureReleasesAnUncomparedDisk`.
- A regression: `describeUntrackedRebuild` counts every failed disk, also one that never held data, so it can block a decommission and with it the finalization. The fix stays, because the old bug lost data. `TestKnownIssueUnrelatedFailedDiskBlocksADecommission`.
