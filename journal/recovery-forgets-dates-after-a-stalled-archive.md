# A recovery with a step back forgets the dates after a stalled archive

- **Found by** an independent check of date conditions. With clocks 300 s ahead, 2 of 3 storage nodes died. 12 s later a key was overwritten with an empty body, and read. The nodes lost their metadata and started with correct clocks. After `recover`, the lost date got 304 for the older content, and passed `If-Unmodified-Since`.
- **Cause.** `endPeriod` ends the period of issued dates 5 s after the archived wall time, so `WasIssuedBefore` misses later ones. `ReconciledWallUs` follows the step back, and is below them too.
- **Rejected** by argument: a period without an upper bound. For every older version of the range, each date but its own would count as modified forever, so `If-Unmodified-Since` with the present time would get 412 for unchanged objects.
- **Fix,** for a step back to correct clocks. The archive's lag is part of the time since `init` that the uptime has not counted, and the recorded periods give that time. `clock.MayBeLostDate` extends a period by it, if a stop found the clocks behind its end and the range was recovered later. Only queries change: their result now has the uptime of the recovery. The unverified offset would have needed a new logged field, and an operator can clear it.
- **Cost.** In such a range, dates count as modified for the cluster's total downtime beyond the period, plus a minute for each stop that ended no period, plus any lag of the clocks at `init`. A version's own date, other ranges, and clusters whose clocks were never behind the stored time are unaffected.
- **Open.** If the clocks are behind at the recovery, or were ahead at `init`, no surviving reading bounds the lag. If the corrected clocks have already passed the archived time, the step looks like downtime. Extending those periods too would fail `If-Unmodified-Since` with the present time after every recovery. A lost version with the same second as the current one is [another bug](recovery-passed-the-date-of-a-lost-version.md), which this leaves.
- **Tests.** `TestDateAfterAStalledArchiveIsModifiedAfterAStepBack`, `TestLostDatesAreBoundedAfterAStepBack`, `TestRecoveryWithCorrectClocksLosesNoLaterDate`. `TestKnownIssueRecoveryForgetsDatesAfterAStalledArchive` has clocks that are behind.
