# Deleted, converted objects returned as quarantined bytes

**Found by** an independent tester.

**Symptom.** Objects were converted shortly before a `recover`, and deleted after it while a disk was away. When that returned, their shards were copied back and used space.

**Cause.** Every unreferenced chunk of a conversion's target counted as quarantined if the conversion fell into the quarantine, because its move may have been lost.

**Fix.** That holds only while the chunk's part record exists, and names another volume. Without a part record the chunk is judged like any other, by the start of its write and by the mark of a reclaimed one.
Only a query changes, so it needs no cluster version. Re-encoded chunks and the quarantine after a restart use the same rule.

**Rejected.** Marking every reclaimed write in a volume that the quarantine may cover. After a restart that is every volume, so each deleted part would leave a record until the quarantine ends.

**Cost.** Replicas of two releases can disagree about such a chunk during a roll. It then stays, and the replicas are compared.

**Limit.** A write inside the quarantine that is converted *after* the recovery, and then deleted, gets no mark for its former volume. A disk that has missed both keeps that shard until the quarantine ends.

**Test.** `TestConvertedChunkIsQuarantinedOnlyIfItsMoveOrCommitMayBeLost`.
