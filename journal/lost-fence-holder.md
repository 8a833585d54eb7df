# The loss of one fenced storage node revived a replaced tier

**Found by** an independent check of the tier lease. The design had listed the erased node as not modeled.

**Symptom.** A recovery fenced 3 of 5 storage nodes. One of them was then erased and reached the former tier, or was truthfully named there as destroyed. That tier served again.

**Cause.** A fence on a bare majority has no margin. An erased node granted a lease from its empty table, and omitting a destroyed one made 2 of 5 a half of 4.

**Fix.** Neither belongs to a quorum, and both stay in the set. A grant names the node's disks, and one without any registered disk counts only after its registration, which needs a quorum of the others.
So that an exit remains, the grants of all nodes that are not destroyed replace a quorum: no holder of a fence is silent then.

**Tests.** `TestNodeThatLostItsDisksCompletesNoServingQuorum`. `TestModelCheckFindsNoAnswerOfAReplacedRange` now erases a holder, and has both mistakes as seeded bugs.

**Cost.** With 3 storage nodes, one that is down and one that is replaced stop the service, until the first returns or is named as destroyed. Below a quorum, every absent node must be named.

**Open.** A node that is restored from an image, or keeps a disk but loses both witness files, looks like one that has restarted. Excluding restarted nodes would stop every cluster that restarts
with one node down, and a margin of one would keep `recover` from running on 2 of 3. `TestKnownIssueRestoredFenceHolderRevivesAReplacedTier`.
