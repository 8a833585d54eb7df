# `safe-to-stop` passed although writes then failed, and `status` overstated what new objects survive

**Found.** Independent testers of storage nodes and of the operator's tools. With one of 4 storage nodes full, the probe passed for another node, and every PUT got 507 while that was down. With one of 3 nodes down, new objects got 2 copies, and `status` printed "0 B of objects fit as 3 copies; new objects survive the loss of any 2 storage nodes".

**Cause.** Three functions had their own idea of a write. The probe counted 2 writable nodes, the status described the nominal code, and only the assignment of volumes knew that full nodes lower no copy count, that copies are forbidden when space is scarce, and that absent nodes lead to reduced volumes.

**Fix.** `predictWrites` applies the predicates of the assignment to the nodes that would remain. It recomputes the code for them, because a stop narrows it. The probe refuses a stop after which a kind of write fails that succeeds now, so a full cluster can still be restarted. The status takes the failure, the code and the tolerance of a domain's loss from the same result. The free space now also counts a draining node if copies need it, and omits an unreachable one.

**Rejected.** Passing the stopped nodes to `isOutOfSpace` alone misses the clusters in which the stop leaves too few nodes for the code while copies are forbidden.

**Cost.** While a node is full and the others are just enough for the copies, none of those is safe to stop.

**Test.** `TestStatusAndStopCheckAgreeWithTheOfferedVolumes` compares both with what a gateway gets, in 150 random clusters of racks and fill levels. `TestNodeIsNotSafeToStopBesideAFullNode`, `TestCopiesFitOnADrainingNodeThatTheyNeed`.
