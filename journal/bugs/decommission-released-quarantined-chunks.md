# A decommission released the only shards of quarantined chunks

**Found by** an independent tester. Two further cases were known issues.

**Symptom.** `recover` had lost the commits of 10 PUTs. Two members were then old images, and the third node was dead. Its decommission exited with 0.
In the known cases, a member that was rebuilt without a source counted as a copy: after a former member had filled a vacant slot, or after a failover at cluster version 4.

**Cause.** No record lists quarantined chunks, so the release inferred the copies from the number of members, with five cases for that number.

**Fix.** Two kinds of evidence remain. Members that have run since the volume opened have every acknowledged chunk. And in a cluster that was never recovered, the parity with which the volume opened counts;
a record without that count is taken to have had the fewest members. The count that a term kept in memory, its exception for version 4, and the order of filling vacant slots are deleted.

**Rejected.** Only the first kind. Every power loss of a site starts a quarantine and restarts all members, so each later disk replacement would wait for an operator, although a power loss alone loses no commit.
Refusing a rebuild without a source: empty volumes on erased disks would then keep the cluster unhealthy.

**Cost.** While a quarantine lasts, more releases need `range end-quarantine` or `--accept-loss`: after a recovery, any dead node whose peers have restarted; otherwise two dead nodes of a volume that opened with 2 copies or lacks the count.
Tests that expected those releases now expect the wait.

**Tests.** `TestNoReleaseLosesAQuarantinedChunk` has old images, and no longer excludes the known case. `TestQuarantineKeepsASingleDeadNodeOnlyAfterARecovery`,
`TestFormerMemberInAVacantSlotHidesNoEmptyMember`, `TestLastCopyOfAQuarantinedChunkWithTwoCopiesIsKept`.
