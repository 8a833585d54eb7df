# In-process simulation and hazard audit

[docs/internals/fault-testing.md](../../docs/internals/fault-testing.md#simulation) describes the test, and [hazards.md](hazards.md) maps hazards to tests.

## Design

- **Real nodes, real sockets.** Clusters are built from `internal/node` on loopback, so the production transport and goroutines run
  under the race detector. The cost is that a seed fixes the schedule of faults, but not that of goroutines.
- **Order of a power loss.** Block syncs, disconnect the node, then clone its file systems. If the clone came first, the node could
  sync and acknowledge a write that the clone lacks, which no real power loss allows.
- **Ports outlive nodes.** The test keeps each listener across restarts, so no other process can take the port.
- **No wait for recovery between faults.** Twenty acknowledged writes suffice, so faults interrupt recoveries, repairs and moves.

With the sync of volume files or of the Raft log removed, the checkers report a lost or unreadable acknowledged version.

## Product bugs

Each has a test that failed before its fix. The first six came from reading the code, the last from the simulation's logs.
No seed has lost or corrupted a version, and the race detector has reported nothing.

| Bug | Fix | Test |
|---|---|---|
| Uptime came from `CLOCK_MONOTONIC`, which a time daemon can slew by 10%: a 7-year lock could end 7 months early. | Use the raw monotonic clock. | `TestSlewedClocksDoNotAdvanceUptime` |
| A copy that its source rejected recorded no outcome, so a retry with the same client token could succeed. | The `reject_request` command records it. | `TestCopyThatItsSourceRejectsKeepsThatOutcome` |
| A retried `DeleteBucket` aborted the uploads of a bucket recreated under that name. | Look up the outcome first. | `TestRetriedDeleteBucketAbortsNoUpload` |
| Outcomes of bucket changes lasted 1 to 2 hours, but client tokens are promised 24. | Epochs of 25 hours. | `TestOutcomeOutlivesTheClientTokenWindow` |
| After two disks returned as old images, a replaced member with the last copy of a chunk was deleted. | Check it for surplus chunks first. | `TestLastCopyOnReplacedMemberIsCopiedBack` |
| After a failover, the controller counted an interrupted in-place repair as complete. | Withdraw the disk's comparison before the repair. | `TestRecreatedMemberWithdrawsTheComparisonOfItsDisk` |
| The scrubber reported shards that were deleted during the scrub as damaged. | Ignore them. Logged damage now fails a seed. | `TestShardsDeletedDuringScrubCauseNoWarning` |

## Failures that changed the test

| Failure | Cause | Change |
|---|---|---|
| Seeds 1 to 3 of the first run stalled. | A metadata disk was erased, and a second replica lost power before the first was replaced. The restarted one cannot prove that its disk is current, so the range waits. This is the documented cost of tolerating old disks. | Until the cluster is healthy again, the test runs `confirm-disk`, as an operator would. |
| No volume was erasure-coded with 2+2 on 5 storage nodes. | The topology was too small. | 4+2 and 4+3 on 8 nodes. |
| With `-race`, seed 2 (three clusters on 2 busy cores) and seed 24 (load average 90) made no progress. | Uploads started at a fixed rate, with up to 2,000 retrying clients in the nodes' process. Heartbeats missed the 600 ms liveness timeout, and leaders kept changing. | One cluster per 4 cores. A limit of 8 concurrent uploads was added too, and removed by the review below. |
| The seeded bug in the volume files went undetected once. | Appends had moved to a sync call of their own, so the substitution removed only the sync of footers. | It removes the sync of appends, and is detected again. |

## Independent review of those changes

| Change | Verdict | Reason |
|---|---|---|
| `confirm-disk` after an erased disk | Justified, but too broad. Narrowed. | The wait is designed and documented, and no old image is ever confirmed. But the interval ended only at the next disk fault or at the end of the run, so later restarts skipped recovery. The test now checks health before each fault. |
| At most 8 concurrent uploads | Not justified. Reverted. | The backlog exposed a product fault, so the test was right. The original workload passes seeds 1 to 3 on 2 cores, and seeds 1 and 2 there with `-race`. |
| One cluster per 4 cores | Kept. | It changes no seed's workload, faults or checks. Starvation by other seeds is not a fault that a seed controls. |

### The stall is congestion collapse

Seeds 1 to 3 ran at once on 2 cores of a busy machine, with `-race`:

| Variant | Result |
|---|---|
| Original workload | Seeds 1 and 2 stalled, with about 1,800 uploads waiting. Seed 3 resumed when they had ended, and passed. |
| At most 8 uploads | Seeds 2 and 3 passed. Seed 1 kept serving requests and repairing volumes, but was not healthy within 3 minutes. |
| Original workload, and a metadata request older than 2 s backs off by up to a quarter of its age | All three stalled, so the change was discarded. |

Heartbeats share the scheduler with requests. Once an echo takes 600 ms, stores declare each other dead and ranges lose their leaders.
Requests then wait up to 30 s, retrying every 40 to 80 ms, and new ones are still admitted, so the load stays. A fix probably needs liveness
timeouts that adapt to scheduling delay and admission control at the gateway. Neither was tried. The simulated clients use the same CPU,
so the threshold of a real deployment is not known. [Liveness under overload](liveness-under-overload.md) continues this.

### The violations were not wrong answers

The histories of the first stalled runs were not kept. Of their violations, two had been traced to a delete and an abort with unknown outcomes.
The six failed runs above gave these:

| Violation | Cause |
|---|---|
| P3, not linearizable: one register key in each of seeds 1 and 2 | A checker bug. The model took a write without a definitive response as a wrong rejection. Both histories are linearizable once such a write may take effect or not. |
| P1, unreadable for the whole timeout: three reads in seed 2 | The stall itself. Every attempt ended in `503`, a clock-skew `403` or a connection error. The rule stays, because a lost chunk looks the same. |

The version, upload, manifest and listing checkers also assumed that such mutations have no effect. `TestPendingMutationExplainsOnlyItsOwnEffect`
covers all five. An operation without a definitive response still fails a run.

### Two old storage disks out of three

The suspicion was right: with the third member cut off, the old disks agreed, and the status was healthy after it returned although it had the only copy.
Such a comparison is now provisional, and is repeated when no member is offline (`TestOldMajorityIsCompletedFromTheMemberThatReturns`).
If the third member was replaced meanwhile, its chunks are copied back before it is dropped. A coded shard is only kept, and its volume is degraded.
Refusing the replacement was rejected: two restarts and one dead disk are the normal result of a power loss.
The status between the replacement and the return is the subject of [unchecked-members.md](unchecked-members.md).

## Audit by mutation

To check that a hazard's test exercises it, the rule was removed with `go build -overlay`: about 43 mutations, of which three survived.

| Gap | Test |
|---|---|
| A split could drop the range's state. | `TestBothSidesOfSplitKeepRangeState` |
| A recovering replica need not raise its own term. | `TestRestoredDiskDoesNotCompleteQuorumOfDeposedLeader` |
| Peers need not be fenced, because a campaign in the test raised their terms anyway. | `TestLeaderCannotUseForgottenAcknowledgment`, without the campaign |
| No test interleaved a commit with the reclaimer's view. | `TestChunkThatCommitsAfterTheViewIsNotReclaimable`, `TestViewStateIsNeverNewerThanItsRecords` |
| No test started a whole cluster with empty metadata disks. | `TestEmptyMetadataNodesReclaimNothing` |

## Open

This was the list when the simulation was written. [cluster-time-without-steps.md](cluster-time-without-steps.md) has since closed the second item.

- The congestion collapse above.
- A lock is shorter than intended if the cluster's wall clock and the request's signed date are both ahead when it is set.
- A healthy status tolerates followers that are 256 entries behind.
- The simulation exercises neither snapshots of several chunks nor requests without a client token.
