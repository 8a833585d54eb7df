# An SDK's retry was taken for another call, and applied twice

**Found.** An independent check of S3 clients, which lost or delayed single messages. The fix in repeated-invocation-ids.md had caused both cases.

- A retried PUT overwrote a later write. The SDK for Ruby counts attempts from 0, and the CRT client signs a retry again without counting it.
- The delayed first attempt of a bucket change ran after its retry, so a deleted lifecycle rule returned and expired an object.

**Cause.** The rule for attempt numbers applied to every SDK but a few, although only the SDK for C++ had been examined. For bucket changes it ignored the order of the dates.

**Fix.** The rule applies only to the SDK for C++ without the CRT client. A retry that makes a bucket change records its date, and a first attempt that is not later gets its outcome.

**Test.** `TestAttemptNumberIsReadForSDKsThatMayRepeatIDs`, `TestDelayedFirstAttemptOfABucketChangeGetsTheOutcomeOfItsRetry`.

**Cost.** Any other client that repeats an invocation ID gets the earlier outcome or `IdempotentParameterMismatch`, as with a repeated `x-amz-client-token`.
