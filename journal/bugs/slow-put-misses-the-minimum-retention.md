# A slow PUT missed the minimum retention

**Found by** an independent tester.

**Symptom.** A slow PUT with exactly the minimum retention is refused. If its body takes over 15 minutes, it gets `403 AccessDenied` at the end, on every attempt.

**Cause.** The minimum is counted from the commit of a PUT, with a margin of 15 minutes, and not from its start.

**Open.** No fix has been tried. Shown by `TestKnownIssueSlowPutMissesTheMinimumRetention`.
