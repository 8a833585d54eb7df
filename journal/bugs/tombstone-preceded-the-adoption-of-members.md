# A delegated upload lost its last parts after `recover`

- **Found by** an independent tester, by reading. The model and the simulation then showed the loss. It was not run on processes.
- **Symptom.** `recover` loses the record of a new volume, and one of its disks is an old image. A recall ends without the acknowledged parts on the other disks, and the completion gets `InvalidPart`.
- **Cause.** A recall took the record for the list of all disks that can have the parts. After a recovery it lists only what was up. The image's empty member left a tombstone, which the recall took for the absence of parts.
  The model found a second way: an image with other shards is adopted, a repair copies it, and the recall reads a quorum of copies.
- **Fix.** If the record is missing, is a tombstone, or lacks `initial_member_count`, the recall asks every disk of the cluster. Each node that does not answer counts as an absent member.
- **Cost.** Such a recall asks the controller for the nodes. With more than half as many dead nodes as the volume had copies, and no member that has kept running, it waits for them, at most until `commit-floor`.
  Volumes from before `upgrade finalize` lack that count too, and are searched after a restart of all their members.
- **The first fix was incomplete.** The planner kept a member without a record until all running nodes were inspected. That did not cover nodes that were down, nor an adoption, and it is removed with its test.
- **Rejected.** Distrusting every tombstone blocks uploads until `commit-floor` whenever the lost volume was really empty. Naming only volumes whose records are archived would stop delegation whenever the archive lags.
- **What remains** is the [rule for every recall](../decisions/upload-delegation.md#absent-members-after-a-restart), which no longer depends on whether the record has survived.
- **Tests.** `TestModelCheckDelegation/lost_record` (1.2 million states) with two omissions, `TestRecallAfterTheLossOfAVolumeRecordSearchesAllNodes`, `TestDelegatedPartsSurviveATombstoneOfTheirVolume`.
