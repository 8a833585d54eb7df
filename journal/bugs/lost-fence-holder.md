# The loss of one fenced storage node revived a replaced tier

**Found by** an independent check of the tier lease. The design had listed the erased node as not modeled.

**Symptom.** A recovery fenced 3 of 5 storage nodes. One of them was then erased and reached the former tier, or was truthfully named there as destroyed. That tier served again.

**Cause.** A fence on a bare majority has no margin. An erased node granted a lease from its empty table, and omitting a destroyed one made 2 of 5 a half of 4.

**Fix.** Neither belongs to a quorum, and both stay in the set. A grant names the node's disks, and one without any registered disk counts only after its registration, which needs a quorum of the others.
So that an exit remains, the grants of all nodes that are not destroyed replace a quorum: no holder of a fence is silent then.

**Tests.** `TestNodeThatLostItsDisksCompletesNoServingQuorum`. `TestModelCheckFindsNoAnswerOfAReplacedRange` now erases a holder, and has both mistakes as seeded bugs.

**Cost.** With 3 storage nodes, one that is down and one that is replaced stop the service, until the first returns or is named as destroyed. Below a quorum, every absent node must be named.

A node that keeps a disk but loses both witness files now [copies the fences of its peers](unreadable-witness-file.md) before it grants a lease.

**Open.** No rule for the lease excludes a node that is restored from an image, or starts with only disks that had failed before the fence. With storage nodes a, b and c, a tier loses contact with a and b, and then b returns in a new process:

1. No recovery has run. Node a is dead, and b had a power loss. The tier must serve, because only a minority has failed.
2. A recovery has fenced a and b, and b starts from an image of the moment at which the contact ended.

The tier, b and c have the same disks and messages in both. So only `recover` could prevent the second, by fencing one node more. That is all 3 of 3, and it could then never replace a tier behind a partition
that has a storage node, nor run while one is down. `TestKnownIssueRestoredFenceHolderRevivesAReplacedTier`.

**Closed later** by [the explicit witness set](../decisions/witness-set.md).
