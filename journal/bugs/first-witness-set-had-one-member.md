# The first witness set of three storage nodes had one member

**Found by** the whole CI: `TestNodesThatMissedARotationReturnWithoutTheJoinNodes` never finished its rotation. That test stops one of 3 storage nodes and one of 3 metadata nodes about a second after `init`.

**Symptom.** With node logs, and 32 copies on 4 cores, 3 of 80 runs failed on the same line. In each, the witness set had one member, the stopped storage node, so the controller got no tier lease.
CI keeps no node logs, so its failure is attributed by that line alone.

**Cause.** A storage node reports its witness ID a heartbeat or more after it has joined. The controller made the first set of whichever nodes had done so, and added the others in a second change.
Before the first set the lease counts all storage nodes, so that set took the tolerated failures from one to none. If its member stopped then, the set could not change until it returned.
A lease outlasts the 3 s that the rotation waits, so the test failed only if starvation prolonged that wait, or if the stopped metadata node was the controller.

**Fix.** A first set of fewer than 3 members waits while a live, active storage node has neither reported an ID nor reported its witness as unavailable.

| Runs that ended at the stop, on 4 cores | Runs | One member at the stop | It was the stopped node |
|---|---|---|---|
| Before, 10 copies | 303 | 9 | 7 |
| After, 16 copies | 385 | 1 | 0 |

**Not fixed.** In that one run, the other two nodes registered only 13 ms before the first change ended. A cluster that grows from one storage node depends on it until the next change;
see [the open issue](storage-node-is-ready-before-it-is-a-witness.md). `safe-to-stop` refuses meanwhile. The rotation's test now waits for a set of 3 before it stops a storage node,
and has passed 257 of 257 runs with 24 copies on 4 cores.

**Cost.** With at most 2 other witnesses, a node whose first read of its `state-dir` hangs delays the first set until it is stopped. `status` names it, and the lease counts all storage nodes meanwhile.

**Rejected.** Waiting for every node's ID: in a large new cluster some node is always joining, and registrations are slow until the first set exists.

**Wrong guess.** A regression of the same day, since six earlier runs had passed. The rule is as old as the witness set.

**Tests.** `TestNewClusterToleratesTheFailureOfTheFirstNodeWithAWitnessID` and `TestFirstSetWaitsOnlyForNodesThatItNeedsAndThatCanJoin`. Both fail without the fix.
