# A recovery forgets a date that was ahead of the cluster time

- **Found by** an independent check of date conditions. A key was written with clocks 300 s ahead, and rewritten 12 times after `clock confirm`. `recover` lost the last write. Its date got 304 for the older content, and passed `If-Unmodified-Since`.
- **Cause.** `dateVersion` dates each rewrite of such a key one second after the previous one. Those dates pass the end of the recorded period, and exceed `ReconciledWallUs`. Both bound only cluster times.
- **Tried.** The lead of a key's date does not grow. So `describeChange` added the lead to `ReconciledWallUs`, for a version that precedes the recovery and is dated after it. That fixed the test's lead of 5 minutes. It failed the lead of 25 s, where the time has passed the surviving date but not the lost one. Without the second condition, a version that once led by a year would get 412 for a year after any recovery. Neither form covers a key that is rewritten after the recovery. Not kept.
- **Open.** `TestKnownIssueRecoveryForgetsAFutureDate`.
