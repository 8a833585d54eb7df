# In-process simulation and hazard audit

[docs/simulation.md](../docs/simulation.md) describes the test, and [docs/hazards.md](../docs/hazards.md) maps hazards to tests.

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
| After two disks returned as old images, a replaced member with the last copy of a chunk was deleted. | Check it for surplus chunks first. | `TestReplacedMemberWithTheLastCopyIsKept` |
| After a failover, the controller counted an interrupted in-place repair as complete. | Withdraw the disk's comparison before the repair. | `TestRecreatedMemberWithdrawsTheComparisonOfItsDisk` |
| The scrubber reported shards that were deleted during the scrub as damaged. | Ignore them. Logged damage now fails a seed. | `TestShardsDeletedDuringScrubCauseNoWarning` |

## Failures that changed the test

| Failure | Cause | Change |
|---|---|---|
| Seeds 1 to 3 of the first run stalled. | A metadata disk was erased, and a second replica lost power before the first was replaced. The restarted one cannot prove that its disk is current, so the range waits. This is the documented cost of tolerating old disks. | In that interval only, the test runs `confirm-disk`, as an operator would. |
| No volume was erasure-coded with 2+2 on 5 storage nodes. | The topology was too small. | 4+2 and 4+3 on 8 nodes. |
| With `-race`, seed 2 (three clusters on 2 busy cores) and seed 24 (load average 90) made no progress. | Uploads started at a fixed rate, with up to 2,000 retrying clients in the nodes' process. Heartbeats missed the 600 ms liveness timeout, and leaders kept changing. | At most 8 concurrent uploads, and one cluster per 4 cores. No timeout or check changed. Both seeds then passed. |
| The seeded bug in the volume files went undetected once. | Appends had moved to a sync call of their own, so the substitution removed only the sync of footers. | It removes the sync of appends, and is detected again. |

The two stalled runs also printed checker violations. In seed 24, the two that were traced followed a delete and an abort whose outcomes
were unknown when the run ended. Those of seed 2 looked alike and were not traced one by one.

## Audit by mutation

To check that a hazard's test exercises it, the rule was removed with `go build -overlay`: about 43 mutations, of which three survived.

| Gap | Test |
|---|---|
| A split could drop the range's state (H4, H5). | `TestBothSidesOfSplitKeepRangeState` |
| A recovering replica need not raise its own term (H20). | `TestRestoredDiskDoesNotCompleteQuorumOfDeposedLeader` |
| Peers need not be fenced, because a campaign in the test raised their terms anyway (H21). | `TestLeaderCannotUseForgottenAcknowledgment`, without the campaign |
| No test interleaved a commit with the reclaimer's view (H10). | `TestChunkThatCommitsAfterTheViewIsNotReclaimable`, `TestViewStateIsNeverNewerThanItsRecords` |
| No test started a whole cluster with empty metadata disks (H3). | `TestEmptyMetadataNodesReclaimNothing` |

## Open

- Liveness timeouts are fixed. Under the CPU starvation above, the cluster did not recover while clients kept retrying.
- Two old storage disks out of three, which is more than a minority, can pass as a complete majority. The last copy is kept but not
  copied back, and the status may say healthy.
- A client token is stored under the bucket's ID, so a retry after the bucket was deleted and recreated runs again.
- A lock is shorter than intended if the cluster's wall clock and the request's signed date are both ahead when it is set.
- A healthy status tolerates followers that are 256 entries behind.
- The simulation exercises neither snapshots of several chunks nor requests without a client token.
