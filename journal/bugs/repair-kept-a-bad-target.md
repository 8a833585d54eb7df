# Repair waited for good on a bad target

- **Found by** independent checks of the storage tier and of partitions, in three forms.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Repairs to a hung disk never ended, even after its replacement | Calls to the worker's own disk had no timeout, and kept the volume's lock | They have one, except a drop and a merge. Every request is answered once its disk has failed, and a hung creation fails the disk. | `TestHungCreationFailsItsDiskAndIsAnswered` |
| A target that was cut from the sources was chosen at every retry | `ServiceUnavailable` blamed the sources, and the target stayed the partial one | After a second failure it is chosen last, even at the cost of placement. Sweeping and re-encoding move to another node after a failure. | `TestRepairLeavesATargetThatReachesNoSource` |
| A damaged member on a full disk did not move to its node's empty disk | The whole node was excluded | Only the disk is, unless the member must leave the node | `TestMemberThatItsDiskCannotCompleteMovesWithinItsNode` |

- **Cost.** If the sources fail twice during one rebuild, the shards that were copied so far are copied again elsewhere.
