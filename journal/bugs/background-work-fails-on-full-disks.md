# Snapshots, compactions and the archive's collection failed on full disks

**Found by** an independent tester.

## A snapshot can fill a metadata disk

**Symptom.** A lagging replica on a nearly full disk receives a snapshot that does not fit, so the disk fills and the node can exit.

**Cause.** The receiver of a snapshot does not check its free space.

**Fix.** The receiver measures its disk before each chunk. A snapshot must leave 160 MiB, or 32 MiB while it is under 16 MiB. After a refusal, the next attempt begins once the range's estimated size fits, or after a minute.

**Rejected.** Refusing by the estimated size alone: it counts replaced records and no compression, so a small hot range could stay behind for good.

**Cost.** A replica whose snapshot does not fit stays behind until there is space, or until it moves. **Tests.** `TestSnapshotWaitsForSpace`, `TestLargeSnapshotLeavesTheSpaceForARestart`.

## A metadata node without space can hang instead of exiting

**Symptom.** Its writes wait for a compaction that does not fit, and it neither resumes nor exits.

**Cause.** The storage engine reports only the first reason of a write stall. The node exits only if that reason is level 0, and not if it is the memtables.

**Fix.** The engine ignores the reason. A compaction that begins during a stall reads the number of sublevels itself.
With only that, the tester's case resumed, but stayed at 154 of 200 sublevels. So compactions keep the smaller reserve until level 0 is half empty.

**Rejected.** Treating every stall as one of level 0: a compaction could then take the space of the flush for which the writes wait.

**Tests.** `TestWritesThatWaitForADeferredCompactionHaltTheEngine`, `TestDeferredCompactionDoesNotHaltWritesThatWaitForAFlush`.

## An unwritable data directory stops the archive's collection

**Symptom.** The metadata archive keeps growing, and `status` does not report it. The controller logs `store the listing of volume`.

**Cause.** The listing of a large archive volume needs a temporary file, and has no fallback to memory.

**Fix.** The compressed listing stays in memory if its file cannot be written. **Cost.** That memory. **Test.** `TestRunStaysInMemoryIfItsSpillFails`.

## Sweeps can stall while no storage disk has a free byte

**Symptom.** Deleted data is then not reclaimed.

**Cause.** A chunk is deleted only once the record that permits it is archived (`withholdUnarchivedDeletions`). Otherwise `recover` could restore a reference to deleted bytes.
The archive needs two nodes with a disk under 99.9% full. The test confirms this: 4 MiB on two other nodes lets the third reclaim its space.

**Open.** Deleting without the archive would give up that guarantee. A reserve file on each disk, released for the archive, would help once against foreign files, but whatever has filled the disk can take that space too.
It would also add a file to the stored format, and was not built. Shown by `TestKnownIssueDeletionFreesNothingWithoutSpaceForTheArchive`.
