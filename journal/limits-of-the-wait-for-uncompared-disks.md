# The wait for uncompared disks is both too wide and too narrow

**Found by** an independent check of that wait. Both are open, and there was no time to try a fix.

- **Too wide, a regression.** A record keeps the IDs of uncompared disks from separate repairs, also after the disks are replaced. After two cluster restarts with one failed disk each, later drains of failed disks wait,
  and so does the decommission of a dead node that had one. The wait stays, because without it a drain gave up last copies. A fix could record which disks one comparison omitted together.
  `TestKnownIssueReplacedDiskBlocksALaterDrain` starts from such a record, so it must then describe two repairs.
- **Too narrow.** The wait needs the node's report of a failed disk, which a new controller lacks for a stopped node, and it ends with the repair delay. A decommission then released the only copies of 10 to 14 of 20 objects.
  A fix needs the node's address in the record. `TestKnownIssueDecommissionOfAStoppedNodeReleasesAnUncomparedDisk` shows it.
