# Bucket settings shared a token's scope, and some retries lost their outcome

**Found.** An independent tester. One client token for PutBucketPolicy and DeleteBucketPolicy, or for the CORS calls, gave `IdempotentParameterMismatch`. A retry of PutBucketPolicy or DeletePublicAccessBlock got 404 once the bucket was deleted, and one of PutObjectAcl once the object was.

**Causes.** The scope came from the kind of the stored change, and a list of kinds with a Delete call had not grown with the features. The handlers returned the error of a lookup before anything had read the token, and a request that changed nothing recorded no outcome.

**Fix.** The scope names the call, and the fixed feature. With a token, the calls of fixed features and PutBucketAcl are always sent as a change, which may be empty. PutBucketPolicy looks for an outcome when a lookup refuses it. From cluster version 6 its request ID omits the IDs of its users, which a retry may be unable to resolve, and PutObjectAcl records its result with the command that records a copy's rejection.

**Cost.** With a token, those calls cost a write instead of a read, and are refused wherever writes are. A policy that names users costs one more query.

**Tests.** `TestOneTokenServesEveryOperationOnABucket` and `TestRetryGetsItsOutcomeAfterItsTargetsAreDeleted` in `test/access`.
