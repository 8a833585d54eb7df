# A slow PUT missed the minimum retention

**Found by** an independent tester.

**Symptom.** A slow PUT with exactly the minimum retention is refused. If its body takes over 15 minutes, it gets `403 AccessDenied` at the end, on every attempt.

**Cause.** The minimum is counted from the commit of a PUT, with a margin of 15 minutes, and not from its start.

**Fix.** From cluster version 6, apply counts from the start that the gateway already sends to date the version. A CopyObject takes the same path.

**Cost.** A client that delays its body gets a lock that ends earlier than the minimum after the commit, by the time of the transfer. A multipart upload always had that property.

**Test.** `TestMinimumRetentionCountsFromTheStartOfAPut`. It also requires that the transfer time is no excuse for a shorter lock.
