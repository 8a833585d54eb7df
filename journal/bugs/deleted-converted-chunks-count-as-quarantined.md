# Deleted, converted objects can return as quarantined bytes

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** Objects are converted shortly before a `recover`, and deleted after it while a disk is away. When that returns, their shards are copied back and use space. No request can read them.

**Cause.** The quarantine of a conversion's target volume ignores the mark of a reclaimed write.

**Test.** `TestKnownIssueDeletedConvertedChunkCountsAsQuarantined`.
