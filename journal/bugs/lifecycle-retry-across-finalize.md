# A lifecycle retry lost its outcome across `upgrade finalize`

**Found.** An independent check of the operator's tools. A PutBucketLifecycleConfiguration with `x-amz-transition-default-minimum-object-size` was retried after the upgrade from cluster version 2, and got `IdempotentParameterMismatch`.

**Cause.** The request ID is a digest of the change, which includes that header only from cluster version 3.

**Fix.** Such a request first looks for an outcome under the ID without the header. Leaving the header out of the digest would have moved the fault to retries of requests that the third release has answered.

**Test.** `TestLifecycleRetryFindsItsOutcomeFromClusterVersion2` in `internal/gateway`.

**Cost.** One more query for requests with that header. A request that differs from its token's first use only by adding the header gets that outcome; the header has no effect on objects.
