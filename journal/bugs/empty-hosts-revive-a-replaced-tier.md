# Empty storage hosts revived a replaced tier

**Found by** an independent check of the fixes of the tier lease.

**Symptom.** After a recovery at one site, the other site replaced its two unreachable storage nodes of three by empty hosts at the same addresses. Its former tier served again, and its writes were lost.

**Cause.** `CombineGrants` needs no quorum while no node is silent. An empty host at an address was not silent, although the fenced node still ran elsewhere.

**Fix.** A grant counts for the node whose registered disks it has, so an erased node is silent until `--destroyed-storage-nodes` names it. Disks that have only changed addresses still count.
Any answer from a named address ended that statement, also one of the empty host that needs it to join. Now only an answer after its registration does.
The first attempt took the cluster ID on its disks for that, and failed in a third of the runs: a node stores the ID before it registers.

**Cost.** A cluster that loses all disks of over half of its storage nodes, such as 2 of 3, refuses all requests and repairs nothing until that command. It used to heal by itself.
No rule can keep both: in either case the tier sees two nodes fall silent, and then empty ones at their addresses. The damage tests, which erase 2 of 3, now run the command.

**Tests.** `TestEmptyHostsReviveNoReplacedTier`, `TestErasedWitnessStaysDestroyedUntilItHasJoined`, `TestErasedStorageMajorityJoinsOnceNamedAsDestroyed`.
`TestModelCheckFindsNoAnswerOfAReplacedRange` has empty hosts, and the former rule as a seeded bug.
