# Hazards

Each row is an interleaving that would break a [guarantee](../../docs/use/guarantees.md), the rule that prevents it, and the deterministic tests that
run it. Tests are under `internal/` unless a path says otherwise; "script" is a file in `internal/objectstate/testdata`, which
`go test ./internal/objectstate -run TestScripts/NAME` runs. The [simulation](../../docs/internals/fault-testing.md#simulation) and the [fault suite](../../docs/internals/fault-testing.md)
look for interleavings that are not listed here.

## Restored and empty disks

| Hazard | Rule | Tests |
|---|---|---|
| A replica forgets a committed entry, and then elects a candidate that never had it. | After a restart, a replica refuses every candidate whose log is behind the best one that the other voters report. | `replica`: `TestRestoredDiskCannotElectReplicaThatLacksCommittedWrite` |
| Two restored replicas of 5 complete each other's recovery. | A replica that has not recovered counts only among the answers of all voters. | `replica`: `TestTwoRestoredDisksDoNotVouchForEachOther`, `TestReportsFromSuccessiveRestoresDoNotFormQuorum` |
| A restored replica is back in an old term, and acknowledges the deposed leader of that term. | Recovery moves it to a term above any that it can have forgotten. | `replica`: `TestRestoredDiskDoesNotAcknowledgeDeposedLeader`, `TestRestoredDiskDoesNotCompleteQuorumOfDeposedLeader` |
| At 5 replicas, a leader or candidate has counted a response that its sender forgets, and reaches its quorum later. | Recovery makes enough other voters persist that higher term, so the quorum cannot complete. | `replica`: `TestLeaderCannotUseForgottenAcknowledgment`, `TestCandidateCannotUseForgottenVote` |
| The leader believes that a follower's log matches, and its heartbeat commits an overwritten entry that the old disk has brought back. | A replica handles no Raft message until it has recovered, and the new term resets the leader's progress. | `replica`: `TestStaleMatchDoesNotCommitOverwrittenEntry` |
| The best reported log is itself lost, so no candidate ever qualifies. | A replica that is behind keeps asking, and new reports replace the position. | `replica`: `TestRecoveryEndsWhenBestReportedLogIsLost` |
| A majority of the replicas is restored, so version IDs repeat and the sweeper erases the newer bytes. | Storage nodes witness each range's progress, and a range that is behind refuses. | `test/simulation`: `TestRestoredMetadataTierRefusesUntilTheNewerDisksReturn`, `TestUnwitnessedVersionInARecordedVolumeIsNotSwept` |
| Metadata nodes on empty directories form a new cluster, to which every stored chunk is garbage. | Only `init` creates a cluster, and not on nodes that have heard from one. Its random ID is on every disk and in every message. | `controller`: `TestNodesNeverJoinAnUninitializedOrForeignCluster`; `test/simulation`: `TestEmptyMetadataNodesReclaimNothing` |
| IDs and offsets repeat after a restore, and a cache returns another chunk's bytes. | The cache key is the whole address, which includes a random write ID. | `volume`: `TestCacheIsKeyedByTheWholeAddress` |

## Repair

| Hazard | Rule | Tests |
|---|---|---|
| The only member that answers is on an old disk. Repair trusts its inventory and replaces the members that have the chunk. | Unless a member is known to be complete and no needed chunk is skipped, the replaced members stay unchecked, and their shards are copied back. | `storage/repair`: `TestRepairDoesNotTrustAnOldDiskWhileTheOtherMembersArePaused`, `TestCodedChunkThatLooksPartialIsRestoredFromTheReplacedMembers` |
| A chunk is acknowledged after repair has listed the members, so the replacement lacks it. | Members are sealed and drained before they are listed. | `storage/repair`: `TestNoChunkCanCommitWithoutReachingTheReplacement`; `volumefile`: `TestSealWaitsForAcceptedWrites` |
| A majority of old disks passes for complete, and the replaced member, which has the last copy, is dropped. | A stale member's referenced chunks are copied to the recorded members that lack them. If that fails, it is kept and the volume is degraded. | `storage/repair`: `TestLastCopyOnReplacedMemberIsCopiedBack`, `TestVolumeIsDegradedWhileOnlyAStaleMemberHasAReferencedShard` |
| A transient error makes a stale member or its shard look unreadable, and the last copy is dropped. | A member that cannot be listed is kept. A damaged shard is read again. | `storage/repair`: `TestStaleMemberThatCannotBeListedIsKept`, `TestDamagedShardOfStaleMemberIsReadAgainBeforeTheDrop` |
| A repair drops its target's member of another slot, without which too few shards remain. | That member is kept unless the members that answer can rebuild its referenced chunks. | `storage/repair`: `TestRepairKeepsTheTargetsMemberOfAnotherSlotWhileAChunkNeedsIt` |
| Two old disks agree while the third member is cut off, and pass for complete after it returns. | A comparison without every member is provisional, and is repeated when none is offline. | `storage/repair`: `TestOldMajorityIsCompletedFromTheMemberThatReturns` |
| The only current member is replaced from old disks, and the volume passes for complete while that member is away. | The record keeps the replaced one as a former member, and the volume is degraded, until a reference scan has found every referenced chunk. | `storage/repair`: `TestVolumeIsDegradedUntilItsOnlyCurrentMemberReturns`, `TestFormerMemberThatReentersItsVolumeCompletesTheOthers` |
| A repair in place is interrupted, and a new controller counts the partial member as complete. | The repair first withdraws the record that its disk was compared. | `storage/repair`: `TestRecreatedMemberWithdrawsTheComparisonOfItsDisk` |

## Reclaiming

| Hazard | Rule | Tests |
|---|---|---|
| The sweeper deletes an uncommitted write. After a split the right side has no commit floor, and accepts the delayed commit. | Both sides of a split keep the range state. | Script `floor_survives_split`; `replica`: `TestBothSidesOfSplitKeepRangeState` |
| A duplicate of a committed write is rejected, and the rejection turns the live chunks into garbage. | Apply looks for the write ID before any check that can reject. | Script `duplicate_keeps_live_chunks`; `objectstate`: `TestDuplicatePutIsRecognizedAtAnyAge` |
| The sweeper deletes re-encoded shards, whose write ID is behind the floor, and a delayed move then references them. | Their volume has a start of its own, which the floor applies to both. | `objectstate`: `TestChunkMovesMatchModel`; `storage/repair`: `TestReencodedShardsSurviveASweepBeforeTheirMove` |
| A duplicate arrives after its part was replaced and reclaimed, and references deleted chunks. | A write that loses its reference is fenced until the commit floor refuses it. | Script `duplicate_revives_no_chunks` |
| The sweeper sees no part, the write commits, and the sweeper then sees a floor that has passed it. | The floor and the part come from one view, whose range state is never newer than its records. | `objectstate`: `TestChunkThatCommitsAfterTheViewIsNotReclaimable`; `replica`: `TestViewStateIsNeverNewerThanItsRecords` |
| An abort or a second completion competes with a completion, and frees the parts of a visible version. | All of them are commands on one upload record, and the loser changes nothing. | Script `complete_races_abort` |

## Retries and conditional writes

| Hazard | Rule | Tests |
|---|---|---|
| An ETag becomes current again, by deletion or by equal content, and a second writer wins against it. | A win consumes the ETag. A version that would be current with a consumed ETag gets a unique one. | Script `one_winner_per_etag` |
| A retry streams its body for so long that the first outcome expires, and commits a second version. | An outcome outlives every retry that may still execute, and apply refuses older ones. | Script `slow_retry_outlives_token`; `gateway`: `TestRetryThatStreamsPastItsWindowIsNotAppliedAgain` |
| Two items of one DeleteObjects call name one key, and the second gets the outcome of the first. | The item's index is part of the token. | `test/s3`: `TestDeleteObjectsTokenCoversEachItemSeparately` |
| A retry reaches the other side of a split, or a restarted replica, and applies again. | Outcomes are records under the object key. | Script `token_survives_split` |
| The first attempt commits, so the precondition fails for its retry. | The token is checked before the precondition. | Script `retry_gets_original_outcome` |
| The source of a copy rejects one attempt, and another attempt commits. | The gateway records that rejection under the token, in the destination's range. | `gateway`: `TestCopyThatItsSourceRejectsKeepsThatOutcome` |
| A retried PUT or DELETE executes again in a new bucket with the same name. | The new bucket inherits the outcomes of its predecessor before it is published. | `test/s3`: `TestTokenKeepsItsOutcomeWhenItsBucketIsRecreated`; `controller`: `TestRecreatedBucketInheritsEveryTokenAcrossSplitsAndFailover` |
| A gateway with an old copy of a key lets its grant open a new bucket with the same name. | Every lookup of the name requires the grant's bucket ID, or that its key created the bucket. | `test/clients`: `TestGrantEndsWithItsBucket`; `gateway`: `TestWriteInFlightDoesNotFollowItsBucketName` |
| A retried DeleteBucket aborts the uploads of a new bucket with the same name. | It aborts nothing once its token has an outcome. | `test/s3`: `TestRetriedDeleteBucketAbortsNoUpload` |

## Locks and time

| Hazard | Rule | Tests |
|---|---|---|
| With every clock just before the retain-until date, a short extension recomputes the lock's end and releases it. | An extension moves the uptime deadline by at least the added duration. | Script `lock_extension_with_clocks_ahead` |
| Version sequences restart after a split, and a new version overwrites the record of a locked one. | The sequence is a counter in the range state, not a log index. | Script `sequence_survives_split`; `replica`: `TestBothSidesOfSplitKeepRangeState` |
| A deadline starts from an old time sample, and ends early by the sample's age. | Deadlines start from an upper bound of the time, and expire by a lower bound. | Script `stale_time_sample`; `controller`: `TestStaleSampleNeverStartsADeadlineEarly` |
| Clocks step ahead, clients sign with the cluster's `Date`, and a new lock counts from that date. | Cluster time runs on monotonic clocks; what they have not measured lengthens new locks. | `controller`: `TestClusterTimeUnderRandomFaults`; `test/operator`: `TestClockStepsAreInvisibleToClients`, `TestRestartWithWrongClocks` |
| A time server makes the wall and monotonic clocks run fast together. | Uptime counts the raw monotonic clock. | `controller`: `TestSlewedClocksDoNotAdvanceUptime` |

## Buckets and listings

| Hazard | Rule | Tests |
|---|---|---|
| The unfreeze of a failed DeleteBucket arrives during the next attempt, and a write is acknowledged in a deleted bucket. | A range ignores a configuration with a lower generation. | Script `delayed_unfreeze`; `controller`: `TestDelayedUnfreezeDoesNotReopenABucket` |
| A bucket looks empty because its locked version is under a delete marker. | Freezing examines the version and upload columns. | Script `hidden_version_blocks_bucket_deletion` |
| A gateway has the ID of a deleted bucket, and lists it instead of the new bucket of that name. | Ranges answer `NoSuchBucket` for the old ID, and the gateway looks the name up again. | `controller`: `TestOldBucketIDIsRefusedAfterRecreation`; `gateway`: `TestStaleBucketIDNeitherLosesNorRefusesWrite`; `test/s3`: `TestRecreatedBucketIsFoundByGatewaysWithItsOldID` |
| A common prefix with keys in two ranges is listed by both. | A scan ends after its last common prefix, even beyond the range's end. | Script `common_prefix_across_ranges`; `gateway`: `TestListingsMatchModelUnderSplitsAndStaleBoundaries` |

## Raft groups

Other stores of split Raft ranges have made these mistakes. The tests are in `replica`.

| Hazard | Rule | Tests |
|---|---|---|
| A store votes or promises a term for the right side of a split, and applying the split overwrites it. | A replica that does not exist never votes. A promised term is a separate record, which the split does not write. | `TestSplitKeepsTermPromisedForRightSide` |
| A crash leaves half of a split. | A split is one batch. | `TestCrashDuringSplitLeavesWholeRanges` |
| A read is confirmed, its key moves to a new range that accepts writes, and the read then runs. | The bounds check and the opening of the iterator are atomic. | `TestConfirmedReadIsNotServedAcrossSplit` |
| The leader is deposed before it applies its split, so nobody campaigns for the right side. | Every replica without a leader campaigns, in a staggered order. | `TestRightSideElectsLeaderWhenSplitRacesLeaderChange` |
| Leadership moves to a replica that is far behind, and the range stalls. | The target must first have applied the log. | `TestLeadershipGoesOnlyToReplicaThatAppliedLog` |
| The log is truncated past a snapshot in progress, or a slow split causes a snapshot, so snapshots multiply. | A snapshot pins the log, and a store refuses one that overlaps a replica. | `TestLogIsKeptDuringSnapshot`, `TestLaggingSplitCausesNoSnapshot` |
| Delayed heartbeat responses confirm a later read on a deposed leader. | Each round of reads has its own number. | `TestDelayedHeartbeatResponsesDoNotConfirmLaterRead` |
| After a restart the applied index is above the stored commit index, and Raft panics. | Startup raises the commit index to the applied one. | `TestRestartWithAppliedIndexAboveStoredCommitIndex` |
| A short outage of one store wakes every idle range. | Only the ranges in which that store lags wake. | `TestFollowerOutageWakesOnlyLaggingRanges` |
