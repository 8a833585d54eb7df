# The controller stalled an old storage node again at each of its returns

**Found by** the logs of a passing run of `TestStorageNodesWithManyMembersRejoin`, which took 9 minutes longer than usual.

**Symptom.** During the roll from cluster version 4, a storage node with 25,000 members went offline every 7 s, and no node was safe to stop.
Five of the nine minutes were under the new controller, which logged 47,000 canceled repairs.

**Cause.** That release [misses its heartbeats](../decisions/member-table.md) while it compares 1,152 members at once. The controller cancels the tasks of a
silent node, and sent the same number at its return. The first fix had removed the cost in the storage node, and left the loop in the controller.
A roll replaces the metadata nodes first, so the new controller meets old storage nodes.

**Fix.** A node that falls silent while it has tasks gets half its capacity for them, down to that of one disk. It regains one comparison with each
heartbeat, and everything when it restarts.

**Cost.** A node that was only cut off during repairs also returns with half its capacity. With 36 disks it has all again after five minutes.

**On real processes.** Four storage nodes of that release had 25,000 members each, the metadata nodes ran the new one, and one storage node restarted. One run each, on 6 contended cores:

| Build | Stalls | Result |
|---|---|---|
| Without the fix | 25 in 3 minutes | No progress: 25,934 volumes degraded |
| Regaining one comparison per tick of 0.1 s | 16 in 3 minutes | 5,345 volumes degraded. I had expected that to suffice, but the node stalls from about 300 comparisons, which it regained within 25 s |
| Regaining one per heartbeat | 3 | Healthy after 167 s |

**Rejected.**

- Halving the running load instead: one sweep at the time of a partition would leave a large node with the capacity of one disk.
- Regaining capacity with each finished task: that doubles it per round trip, and stalls the node again within a second.
- A lower limit for nodes of that release: it would not cover another cause of the same loop.

**Test.** `TestNodeThatStallsUnderItsTasksFinishesThem`. Without the fix no comparison ends in two simulated minutes.
