# A range without a quorum affected requests in other ranges

**Found by** an independent tester.

## A range without a quorum makes other large completions fail

**Symptom.** While 64 completions or DeleteObjects with bodies above 64 KiB (about 750 parts) wait for that range, every such request at the same gateway gets `503 SlowDown`, whatever its tenant.

**Cause.** A gateway has 64 slots for large bodies, without a share per tenant. A request keeps its slot while it waits for its range.

**Open.** No fix has been tried. Shown by `TestKnownIssueUnavailableRangeBlocksOtherLargeCompletions`.

## Unavailable buckets suspended an account's quota

**Symptom.** While 16 or more buckets of an account had no quorum, its available buckets could accept writes beyond the account's quota.

**Cause.** The controller sent an account's limits to 16 buckets at a time, and an unavailable bucket kept its slot for 30 s. One such
bucket also kept the monitor from starting the account's next change of state.

**Fix.** A bucket keeps one of 64 slots for at most 0.1 s. The monitor skips only the buckets whose refresh is still running.

**Test.** `TestUnavailableBucketsDoNotDelayTheLimitsOfAvailableOnes`.
