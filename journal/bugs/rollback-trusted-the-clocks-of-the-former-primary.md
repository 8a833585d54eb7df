# A rollback trusted the clocks of the former primary

**Found by** an independent tester of the fix that made a rollback count from the primary's commits.

**Symptom.** The primary's clocks were 40 s behind. After a switchover, a rollback kept a manifest that was overwritten 4 s after `--to`, and exited with 0. The previous release restored it.
With clocks that were ahead and a link that lagged, the rollback gave an earlier manifest a delete marker.

**Cause.** The peer's times were compared with `--to` as they were, while local times get a margin for the operator's clock.

**Fix.** The secondary converts the time of each change when it reads it, by the difference of the two clocks that the request proves, if that exceeds a second. A rollback compares the result with the same bounds as a local commit.

A second tester found that this fix underestimated a lead by up to 5 s, the time for which a request waits for a change. The rollback then hid 4 of 6 writes from 2 s before `--to`. The response now also has the primary's time after that wait.

**What remains.** The difference is that at the read. A step of the primary's time between a commit and its read is not corrected, and a primary of the previous release does not report its time. Correcting a step needs the uptime of each change, which the feed lacks.

**Tests.** `TestChangeTimesAreOnTheClocksOfTheSecondary` and `TestKnownIssueRollbackMissesAStepOfTheFormerPrimary`.
