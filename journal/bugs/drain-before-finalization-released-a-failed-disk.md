# A drain released a failed disk whose volume was rebuilt from an old image before finalization

- **Found by** a check of [the wait for uncompared disks](drain-released-a-disk-beside-an-old-image.md). With one failed disk, one old image and one absent node, `disk drain` still released the last copies before `upgrade finalize`.
- **Cause.** Those repairs record no uncompared disks, because the previous release exits on that field.
- **Fix.** They do record the absent member as unchecked. While such a member remains, the failed disks of other nodes are kept. So is its node, whose decommission would delete that evidence.
- **Rejected.** Keeping only the unchecked member after that decommission: the node is unregistered an hour later, and a new controller would then never release the member.
- **Cost.** With that history and no image, the drain and the decommission also wait, until the absent node returns or every failed disk is restored or replaced.
- **Open.** If the second disk has failed or was erased, the record has no trace of either, and equals that of an ordinary repair. Only blocking every drain of a failed disk would cover it. `TestKnownIssueDiskRebuiltBeforeFinalizationIsDrainedUncompared` shows it.
- **Tests.** `TestFailedDiskAndAbsentNodeAreKeptAfterARebuildBeforeFinalization`, `TestUncheckedMemberFromAfterFinalizationKeepsNoOtherDisk`.
