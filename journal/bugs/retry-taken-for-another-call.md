# An SDK's retry was taken for another call, and applied twice

**Found.** An independent check of S3 clients, which lost or delayed single messages. The fix in repeated-invocation-ids.md had caused both cases.

- A retried PUT overwrote a later write. The SDK for Ruby counts attempts from 0, and the CRT client signs a retry again without counting it.
- The delayed first attempt of a bucket change ran after its retry, so a deleted lifecycle rule returned and expired an object.

**Cause.** The rule for attempt numbers applied to every SDK but a few, although only the SDK for C++ had been examined. For bucket changes it ignored the order of the dates.

**Fix.** The rule applies only to the SDK for C++ without the CRT client. A retry that makes a bucket change records its date, and a first attempt that is not later gets its outcome.

**Test.** `TestAttemptNumberIsReadForSDKsThatMayRepeatIDs`, `TestDelayedFirstAttemptOfABucketChangeGetsTheOutcomeOfItsRetry`.

**Cost.** Any other client that repeats an invocation ID gets the earlier outcome or `IdempotentParameterMismatch`, as with a repeated `x-amz-client-token`.

## Across an upgrade, and after a correction of the client's clock

**Found.** A later independent check, with pyarrow. In both cases one DELETE ran twice, and removed an acknowledged PUT.

- libcurl resent `attempt=1` after `upgrade finalize`. The record from before had no date, which counted as another date. A bucket change found none of its dated token IDs, because the third release writes none.
- A client's clock was 5 minutes ahead. The SDK corrected it from the `Date` of a 504, so its retry had an earlier date than its delayed first attempt, which therefore counted as a later call.

**Fix.** A record without a date matches any equal request. An attempt also records its clock offset, the signed date less the time of arrival, and two dates show an order only if their offsets agree within 10 s. The system range now returns the date of a bucket change's retry; its query had omitted that, which the gateway's fake cluster hid.

**Test.** `TestAttemptThatIsResentAcrossTheUpgradeKeepsItsOutcome`, `TestResentBucketChangeGetsTheOutcomeOfTheThirdRelease`, `TestDelayedFirstAttemptFromAnUncorrectedClockGetsTheOutcomeOfItsRetry`, `TestOutcomeQueryReturnsTheSignedDateOfAToken`.

**Cost.** One more query for a repeated bucket change of that SDK. A forked call gets the outcome of an earlier call's retry if either was delayed by over 10 s.

**Open.** A first attempt that is delayed by as much as the clock has stepped back has the bytes and the arrival time of a forked client's new call: `TestKnownIssueAttemptDelayedByItsClockStepAppliesAgain`. Ignoring the dates of lower attempt numbers would close it, but after one lost first attempt every equal forked call would then be lost for two hours.
