# The decommission of a stopped node released a failed disk with last copies

- **Found by** an independent check of the wait for uncompared disks, on real processes. `node decommission` exited with 0, and released the only copies of 10 to 14 of 20 objects.
- **Cause.** The wait needed the node's report of a failed disk, which a new controller lacks for a stopped node. It also ended with the repair delay.
- **Fix.** The registration of a storage node says which disks have failed, and the wait has no time limit. The previous release knows that field.
- **Rejected.** Keeping every stopped node with an uncompared disk would block the decommission of any two nodes that stay dead after a cluster restart.
- **Cost.** One logged command when a disk fails or returns. A dead node with a failed disk that may be uncompared must run once with an empty directory.
  The [needless wait](../decisions/limits-of-the-wait-for-uncompared-disks.md) after separate repairs no longer ends with the repair delay either.
- **Limit.** A node that stopped before it reported the failure counts as absent. Its members stay unchecked, and its decommission gives them up, as the manual says.
- **Tests.** `TestDecommissionOfAStoppedNodeKeepsOnlyAFailedUncomparedDisk`, `TestFailedDiskOfAStoppedNodeOutlastsTheTerm`.
