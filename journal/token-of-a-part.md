# A retried UploadPart replaced a newer part

**Found.** An independent check of the object state machine. It sent part 1 with token A, other content with token B, and then retried A. The older content came back, and the completion failed.

**Cause.** UploadPart proposed its command without a token.

**Fix.** The token is recorded as that of a copied part is, and the gateway compares the recorded MD5 with the body's. An `x-amz-client-token` needs no `upgrade finalize`. An invocation ID is recorded from cluster version 4, before which its window would limit a part to one hour.

**Test.** `TestRetriedPartReplacesNoNewerPart` and `TestPartsWithOneInvocationIDEachTakeEffectOnce` in `internal/gateway`.

**Cost.** A part with a token leaves the fast path of apply, and stores a token record: for 2 hours with an invocation ID, or 26 above 1 MiB. SDKs send one with every part. With 4 KiB parts, 600 agents and 3 shared cores, the servers used 351 and 411 µs per part, against 372 and 236 µs before.

**Rejected.**

| Option | Reason |
|---|---|
| Ignore invocation IDs, as at first | A delayed attempt also replaces a part that its client has sent after the call returned. |
| Record only retries | A retry cannot tell whether its first attempt has committed. |
| Recognize a retry by the MD5 of a replaced part | A new call may restore earlier content. |
| Keep the token in the part record, and write a token record only at a replacement | It changes the part format, and loses the outcome once an aborted upload is reclaimed. |
