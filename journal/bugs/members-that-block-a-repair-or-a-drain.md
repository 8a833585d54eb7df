# One member file blocked a repair or a drain

**Found by** an independent tester.

## Hung reads of one file

**Symptom.** If reads of a member file hung while its disk still took writes, the disk stayed in service, and no other member of that volume was rebuilt.

**Cause.** The watchdog timed only writes and the monitor, and a repair fails if one source cannot be listed.

**Fix.** The watchdog also times reads, prefetches and the opening of files. After 10 s the disk counts as hung for `safe-to-stop`, and after 2 minutes it fails.
Two counters that take turns find the oldest read, so a read costs two atomic additions.

**Rejected.** Continuing the repair without the source. Hung reads also hold the disk's two repair slots, so every volume of that disk would repeat the timeout.

**Cost.** The repair waits for those 2 minutes. All members of the disk are then rebuilt, although only one file hung.

**Tests.** `TestHungReadFailsItsDisk`, `TestOnlyAnOperationThatLastsBlocksTheNextGeneration`.

## A damaged member of a retired volume

**Symptom.** A disk returned with a member of a retired volume that had no intact shard. Its drain or decommission never ended, and `status` gave no cause.

**Cause.** The drop kept every member of a retired volume that had content, and the adoption needs an intact shard to measure the code.

**Fix.** A member without an intact shard is dropped, by the rules for other stale members. It stays if a readable header names a referenced chunk.
With read errors it also stays while a quarantine may cover it, or if a recovery may have lost its record. The drain and `status` then name that cause.

**Rejected.** Adopting it with a guessed code: a member with intact shards could return later.

**Tests.** `TestDamagedMemberOfARetiredVolumeIsDroppedUnlessItsChunkIsReferenced`, `TestUnreadableMemberOfARetiredVolumeIsDroppedOnlyIfNothingCanNeedIt`.
