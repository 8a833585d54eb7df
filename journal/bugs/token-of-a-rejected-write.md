# The token of a rejected write accepted another body

**Found.** An independent check of the object state machine. A token whose outcome was 412 gave 412, not `IdempotentParameterMismatch`, for other content.

**Cause.** A losing writer is rejected before its body is read, so neither attempt had an MD5 to compare.

**Fix.** From cluster version 4 the token also holds a digest of the declared size and of Content-MD5, the payload hash or the checksum header. Two attempts are compared if they declare the same kind. Reading every loser's body, and logging its MD5 with a second command, would have doubled the cost of contention on a manifest.

Bodies of equal size that declared no digest, or used SSE-C, were then still confused. So a PUT skips the early check of its precondition, and is rejected at its commit with its MD5, if it has an `x-amz-client-token`, or an invocation ID and such a body of up to 1 MiB.

**Test.** `TestTokenOfARejectedWriteRefusesAnotherBody` and `TestTokenOfARejectedWriteRefusesAnotherUndeclaredBody` in `internal/gateway`.

**Cost.** 11 bytes per token of a PUT. A loser that skips the check sends and stores its body, which is then reclaimed.

Other losers with an invocation ID are still rejected unread. An SDK sends one body under an ID, and reading it would make every loser transfer up to 5 GiB.
