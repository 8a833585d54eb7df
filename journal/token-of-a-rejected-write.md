# The token of a rejected write accepted another body

**Found.** An independent check of the object state machine. A token whose outcome was 412 gave 412, not `IdempotentParameterMismatch`, for other content.

**Cause.** A losing writer is rejected before its body is read, so neither attempt had an MD5 to compare.

**Fix.** From cluster version 4 the token also holds a digest of the declared size and of Content-MD5, the payload hash or the checksum header. Two attempts are compared if they declare the same kind. Reading every loser's body, and logging its MD5 with a second command, would have doubled the cost of contention on a manifest.

**Test.** `TestTokenOfARejectedWriteRefusesAnotherBody` in `internal/gateway`.

**Cost.** 11 bytes per token of a PUT. Bodies of equal size that declare no digest in a header, or that use SSE-C, are still not distinguished. Such a request gets the recorded 412 and changes nothing.
