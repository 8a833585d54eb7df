# The aged cluster of an earlier release never became healthy

**Found by** a run of the whole CI on an overloaded machine. `TestStorageNodesWithManyMembersRejoin` failed in its first step, the aging.
A storage node stayed offline for 3 minutes, and the metadata nodes needed 90 s to register their boots.

## Cause

The test was wrong. During that step every node runs the release of cluster version 4, whose storage nodes
[livelock when many members are compared](../decisions/member-table.md). The test writes its volume records without the controller, and assumed that
only the next controller would load them. That one inherits each disk's comparison, and compares nothing.

But a controller reads all records a second time, one minute after the first, and compares the members of those that are new to it.
The aging takes 9 s on 5 free cores and normally ends before that. In the failed run it did not:

1. The cluster started at 19:29:39, and the aging at 19:30:03. The first heartbeat that exceeded its timeout of 10 s had left at 19:30:41.
2. All four storage nodes stalled on the comparisons. They are also the witnesses, so the restarted metadata nodes could not register.
3. The next controller compared one whole disk again: all 18 canceled repairs in the log's end are on the first disk of the offline node.
   That was enough to keep the node in the livelock. A repair that cannot reach a peer withdraws its disk's comparison, which would explain this step. The log does not show it.

## Reproduction

Six clusters shared 5 cores, and ran only the aging.

| Start of the aging | Result |
|---|---|
| 45, 50 and 55 s after the cluster's start | Up to 4,608 comparisons began at 65 s, and three or four storage nodes went offline in each cluster. Two clusters recovered after the metadata nodes' restart. In the third, one node kept going offline with 903 comparisons, which left about 25,400 volumes degraded, as in CI. It recovered after 2 minutes, so the timeout itself was not reproduced |
| After the second scan, 3 clusters | No comparison ran, and no node went offline |

## Fix

The test starts the aging only after one controller has had its records loaded for 65 s. The third scan follows after an hour.
That costs 65 idle seconds. The workload, timeouts and assertions are unchanged. The product needs no change, because it no longer has the livelock.

A change of controller during the aging can still start comparisons on the earlier release. That happened later, and showed [a bug of the controller](tasks-stalled-their-node-without-end.md).

## Wrong guesses and rejected options

- The first suspects were recent commits on member creation and starvation. The status in the log has `MaxClusterVersion:4` for every node, so none of their code ran.
- An aging that was only slowed to 86 s passed without the fix. The scan causes the stall, but a lasting livelock also needs step 3.
- Writing the records last shortens the window without closing it, and a new controller would drop the members that have no record yet.
- Aging with this release would no longer test members that the earlier release wrote.
