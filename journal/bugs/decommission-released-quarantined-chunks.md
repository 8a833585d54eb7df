# A decommission released the only shards of quarantined chunks

**Found by** an independent tester. Two further cases were known issues.

**Symptom.** `recover` had lost the commits of 10 PUTs. Two members were then old images, and the third node was dead. Its decommission exited with 0.
In the known cases, a member that was rebuilt without a source counted as a copy: after a former member had filled a vacant slot, or after a failover at cluster version 4.

**Cause.** No record lists quarantined chunks, so the release inferred the copies from the number of members, with five cases for that number.

**Fix.** The counting is deleted. While a quarantine may cover a volume, no member is rebuilt without a source, so none can be empty by mistake. That ends both known cases.
After a recovery, an absent disk is also kept unless enough members have run since the volume opened, because only those cannot be old images.

**A wrong guess.** The first fix counted the members with which the volume opened, and took 2 for a record without that count. Its model passed. But no record before cluster version 6 has the count,
so after a power loss, an erased disk and then a dead node blocked a decommission. `TestUpgradeWithFailuresBeforeFinalization` showed that.

**Rejected.** Requiring members that have run since the volume opened in every cluster. Each power loss of a site starts a quarantine and restarts all members,
so every later disk replacement would wait for an operator, although a power loss alone loses no commit.

**Cost.** Both waits need `range end-quarantine` or `--accept-loss`. An empty quarantined volume whose disks are all absent counts as unreadable until then.
The tests of histories that began with an empty member are replaced by one which shows that no such member is created.

**Tests.** `TestNoReleaseLosesAQuarantinedChunk` has old images, and no longer excludes the known case. `TestQuarantinedVolumeGetsNoMemberWithoutASource`,
`TestQuarantineKeepsASingleDeadNodeOnlyAfterARecovery`.
