# A token accepted another body once its bucket was deleted

**Found.** An independent check saw it once: a token that was reused for another body of equal size, without a declared digest, got the recorded 200.

**Cause.** Without a bucket the gateway looks up the token's outcome with a query, which compared only the headers. UploadPart did the same when it was refused before its command, with NoSuchUpload or NoSuchBucket.

**Fix.** The query also returns the recorded MD5. The gateway compares it with that of the refused write, or reads the body to compute it. Another body gets IdempotentParameterMismatch, or the refusal if its SDK repeats invocation IDs. A metadata node of an earlier release returns no MD5, so PutObject compares nothing there.

**Test.** `TestTokenRefusesAnotherBodyWhileNoBucketHasTheName` in `internal/gateway`.

**Cost.** Such a retry sends its body. If the bucket disappears from the cache between the read of a small body and its digest, the retry gets 503.
