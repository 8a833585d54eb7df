# A retried UploadPart replaced a newer part

**Found.** An independent check of the object state machine. It sent part 1 with token A, other content with token B, and then retried A. The older content came back, and the completion failed.

**Cause.** UploadPart proposed its command without a token.

**Fix.** An `x-amz-client-token` is recorded as that of a copied part is, and the gateway compares the recorded MD5 with the body's. The commands are those of earlier releases, so this needs no `upgrade finalize`.

**Test.** `TestRetriedPartReplacesNoNewerPart` in `internal/gateway`.

**Cost.** A part with that header leaves the fast path of apply, and stores a token record.

`amz-sdk-invocation-id` is still not recorded for parts. An SDK sends it with every part, so it would add a record to each. It repeats one only while the call has not returned, and a newer part with the same number is then concurrent. The completion compares the ETags, so no object gets the wrong part.
