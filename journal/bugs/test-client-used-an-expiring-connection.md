# A test client wrote to a connection that the gateway was closing

**Found by** CI, which refused a submission for it.

**Symptom.** One UploadPart of `TestUploadOfTenThousandParts`, whose clients do not retry, failed with `write: broken pipe`.

**Cause.** Go's transport pools a connection whose dial lost the race against a freed one. The gateway closes a connection without
a first request after 20 s, and the test's transport had no idle timeout. On one core, an instrumented gateway closed 13 such connections
in one run. With that timeout shortened to 1 s, 2 of 6 runs on two shared cores failed with the same message.

**Fix.** The clients of `devtest` and of the fault suite close idle connections after 10 s. No assertion changed, and they still do not retry.
The gateway is unchanged: HTTP lets a server close an idle connection, SDKs retry by default, and the limit bounds unauthenticated connections.
docs/use/s3-compatibility.md now states it.

**Test.** `TestUploadOfTenThousandParts`, only by chance. No deterministic test shows the race inside Go's transport.
