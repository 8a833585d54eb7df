# Deleted, converted objects returned as quarantined bytes

**Found by** an independent tester.

**Symptom.** Objects were converted shortly before a `recover`, and deleted after it while a disk was away. When that returned, their shards were copied back and used space.

**Cause.** Every unreferenced chunk of a conversion's target counted as quarantined if the conversion fell into the quarantine, because its move may have been lost.

**Fix.** That holds only while the chunk's part record exists, and names another volume. Without a part record the chunk is judged like any other, by the start of its write and by the mark of a reclaimed one.
Re-encoded chunks and the quarantine after a restart use the same rule.

**Rejected.** Marking every reclaimed write in a volume that the quarantine may cover. After a restart that is every volume, so each deleted part would leave a record until the quarantine ends.

**Wrong guess.** A change of a query seemed to need no cluster version. But the leader compares its replicas' answers, so during a roll it logged `replicas disagree`
and compared their checksums, as a second tester showed. The rule now applies once the range has applied a command of cluster version 6.

**The same leak in the former volume.** A write inside the quarantine was converted *after* the recovery, and then deleted. It got no mark, because its last volume was outside the quarantine.
A disk that had missed both brought its shards back. From cluster version 6, a reclaimed write is also marked if it began between the start of the quarantine and the recovery.
Those are the writes that get a mark without a conversion. A mark at the move was rejected: for a PUT it would be among the records of a live content.

**Cost.** Both leaks remain until `upgrade finalize`, and the second one for a recovery of a range from before cluster version 5, which has no record of its time. `range end-quarantine` frees those bytes.

**Tests.** `TestConvertedChunkIsQuarantinedOnlyIfItsMoveOrCommitMayBeLost`, `TestDeletedChunkIsReclaimableInTheVolumeThatItLeftAfterARecovery`, `TestConvertedChunkHasTheStatesOfClusterVersion5UntilTheFinalization`.
