# A drain released a failed disk whose volume was rebuilt from an old image

- **Found by** an independent check of drains, on real processes. The cluster restarted with one failed disk, one old image and one absent node. After the repair delay or that node's decommission, `disk drain` exited with 0. Discarding the disk lost 10 to 14 of 20 objects.
- **Cause.** The copies of the image counted as complete, and the drain ignored which disks the comparisons had omitted.
- **Fix.** A failed disk is kept if it may be one of two or more uncompared disks of a volume. One is harmless, because a write reaches two disks.
- **Cost.** Without any image, the same history also blocks the drain and the decommission of the disk's node, until the disk is restored or replaced. Records keep the IDs of lost disks, and an unopened directory has no known ID, so later failed disks of that cluster can wait too.
- **Open.** Repairs before cluster version 4 record no uncompared disks, because the previous release exits on that field. That is [partly fixed](drain-before-finalization-released-a-failed-disk.md).
- **Tests.** `TestFailedDiskIsKeptIfComparisonsOmittedItAndAnotherDisk`, `TestFailedDiskIsDrainedIfComparisonsOmittedNoOtherDisk`.
