# A range without a quorum affected requests in other ranges

**Found by** an independent tester.

## A range without a quorum made other large completions fail

**Symptom.** While 64 completions or DeleteObjects with bodies above 64 KiB (about 750 parts) waited for that range, every such request at the same gateway got `503 SlowDown`, whatever its tenant.

**Cause.** A gateway had 64 slots for large bodies, without a share per tenant. A request kept its slot while it waited for its range.
The pool of 16 running DeleteObjects had the same flaw.

**Fix.** The slots are gone. A large body counts, with its parsed form, in its tenant's share of the memory for documents. A DeleteObjects
that has had no result for a second lets another one run, and its goroutines count in that share too.

**Cost.** One tenant parses about 18 completions of 10,000 parts at a time at a gateway, or 200 of 780. Others wait up to 3 s.

**Rejected.** Releasing the slot after the parse would refuse a healthy burst at once. Releasing it after a timeout would charge memory
that can no longer be refused, beyond the tenant's share.

**Tests.** `TestUnavailableRangeBlocksNoOtherLargeCompletions`, `TestUnavailableRangeBlocksNoOtherDeleteObjects`, `TestLargeBodiesFillOnlyTheirTenantsShare`.

## Completions of 10,000 parts still did so

**Found by** an independent tester of the fix above, which had been tried with 780 parts.

**Symptom.** While 30 such completions waited for that range, some of the same tenant in other ranges got `503 SlowDown` after 1.5 s. In one of three runs, one of another tenant did too.

**Cause.** Such a command costs more than a small gateway's whole admission limit. It counted as a large transfer, for 1 to 2 s, which is longer
than an overloaded queue lets a request wait. Also, 19 waiting completions filled their tenant's share of the memory for documents.

**Fix.** A call to a range counts for 0.25 to 0.5 s, whatever its cost. A completion releases its body and its part list once it has their digest.

**Cost.** A costly call that takes over 0.5 s no longer holds back new ones, which was already so for other commands. Each stalled completion still delays
the gateway's large calls by up to 0.5 s.

**Wrong guess.** The memory was the only cause that the code suggested. The message of the real refusals named the admission queue.

**Rejected.** A lower cost for completions, which would let a tenant's invalid ones read 10,000 records for the share of 1,000.

**Tests.** `TestStalledCostlyCallsToARangeBlockOthersOnlyBriefly`, `TestUnavailableRangeBlocksNoOtherLargeCompletions`.

## So did completions that declare a checksum type

**Found by** an independent tester of the fix above.

**Symptom.** While 30 completions of 10,000 parts with `x-amz-checksum-type` waited for that range, their tenant's completions in other ranges got `503 SlowDown`.

**Cause.** The gateway read the upload's checksum type from its range before it released the part list.

**Fix.** That read follows the release. A request with both an invalid part list and a wrong type now gets the error for the list.

**Not changed.** The completion of an SSE-C upload that lists part checksums and sends no key needs its part list during its read of the range.

**Test.** `TestUnavailableRangeBlocksNoOtherLargeCompletions`.

## The first fix refused a healthy burst of DeleteObjects

**Found by** the same tester.

**Symptom.** Of 400 concurrent requests of one tenant with 1,000 keys each, a fifth got `503 SlowDown`. The previous release served all.

**Cause.** A batch that waited for its turn counted with its parsed form, which it did not have yet. About 110 filled the share, and the others had only 3 s.

**Fix.** A waiting batch counts only with its body.

**Test.** `TestBurstOfDeleteObjectsWaitsForItsTurn`.

## Unavailable buckets suspended an account's quota

**Symptom.** While 16 or more buckets of an account had no quorum, its available buckets could accept writes beyond the account's quota.

**Cause.** The controller sent an account's limits to 16 buckets at a time, and an unavailable bucket kept its slot for 30 s. One such
bucket also kept the monitor from starting the account's next change of state.

**Fix.** A bucket keeps one of 64 slots for at most 0.1 s. The monitor skips only the buckets whose refresh is still running.

**Test.** `TestUnavailableBucketsDoNotDelayTheLimitsOfAvailableOnes`.
