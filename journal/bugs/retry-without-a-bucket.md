# A retry lost its outcome while no bucket had the name

**Found.** Recorded as a limit in [token-inheritance.md](../decisions/token-inheritance.md), and confirmed by an independent check. A DeleteObject emptied a bucket, the bucket was deleted, and the retry got `NoSuchBucket`.

**Cause.** The deleted bucket's ranges still had the outcome, but a gateway could not learn its ID.

**Fix.** The answer `NoSuchBucket` of the system range names the last deleted bucket, also while its successor is being created. A request with a token that finds no bucket then queries its outcome there. That is a read, so nothing is stored or executed.

**Test.** `TestRetryGetsItsOutcomeWhileNoBucketHasTheName` in `internal/gateway`, and `TestMissingBucketNamesItsPredecessor` in `internal/systemstate`.

**Cost.** Up to two more queries for a write to a missing bucket, for each entry of a DeleteObjects. A key whose grant ended with the bucket still gets 403.
