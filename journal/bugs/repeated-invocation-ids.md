# Forked SDK clients got success for writes that never happened

**Found.** An independent check of S3 clients. Forked processes of the AWS SDK for C++ sent the same `amz-sdk-invocation-id`. The second job's PUT and DELETE got the first job's outcome, and changed nothing.

**Cause.** The gateway took the header for a unique request token, but that SDK draws it from a generator in process memory.

**Fix.** From cluster version 4 a token's record holds the attempt number, the signed date and a nonce of the request that created it. A request with other parameters, with the same attempt number and another date, or with a lower number and a later date belongs to another call, and executes. The record that it replaces moves under its nonce, where a delayed duplicate of its command finds it. A bucket change with `attempt=1` changes its token if that has an outcome from another date. Other SDKs keep the former rule; see retry-taken-for-another-call.md.

**Test.** The tests in `sdk_attempt_test.go` of `internal/gateway` and `internal/s3api`.

**Cost.** For that SDK: about 30 bytes and one more read per token, and up to two more queries per bucket change.

A retry whose own first attempt never reached the range cannot be told from a retry of an equal earlier call with that ID: the two requests have the same bytes. It gets the earlier outcome.

The first version of the fix took every second `attempt=1` for another call. An independent check showed that libcurl resends a request below the SDK when a reused connection closes, so one DELETE ran twice and removed a later write. A resent request keeps its signed date. So does an equal forked call within the same second, which has the same bytes and therefore stays unfixable: `TestKnownIssueEqualCallsWithinOneSecondShareAnOutcome`.
