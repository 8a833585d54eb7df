# A rollback trusted the clocks of the former primary

**Found by** an independent tester of the fix that made a rollback count from the primary's commits.

**Symptom.** The primary's clocks were 40 s behind. After a switchover, a rollback kept a manifest that was overwritten 4 s after `--to`, and exited with 0. The previous release restored it.
With clocks that were ahead and a link that lagged, the rollback gave an earlier manifest a delete marker.

**Cause.** The peer's times were compared with `--to` as they were, while local times get a margin for the operator's clock.

**Fix.** The secondary converts the time of each change when it reads it, by the difference of the two clocks that the request proves, if that exceeds a second. A rollback compares the result with the same bounds as a local commit.

A second tester found that this fix underestimated a lead by up to 5 s, the time for which a request waits for a change. The rollback then hid 4 of 6 writes from 2 s before `--to`. The response now also has the primary's time after that wait.

That difference is the one at the read, so a step of either time since the commit still gave a wrong result. The first plan was to store the uptime of each change, and correct it exactly.
That cannot work: a restart with corrected clocks looks like a downtime, and a correction does not say since when the time was wrong.

So a change now gets an interval, and a rollback reports its key as `uncertain` within it. The cursor keeps the lowest and the highest lead since the last cut, which covers any one step, slewing, and a lead under a second.
Two opposite steps within one outage leave the lead as it was, so the primary also lists its corrections, and each widens the interval in both directions.
Refusing every rollback to before such a read was rejected, because one `clock confirm` would end the history of all keys.

**Cost.** After a step, the changes up to the next cut are uncertain by its size, even if they are later. Each stores that size.

**What remains.** A primary of the previous release does not report its time. A lead of under 50 ms, or one that the transfer of a request hides, is ignored.

**Tests.** `TestChangeTimesAreOnTheClocksOfTheSecondary`, `TestPageNamesTheCorrectionsThatMayFollowItsChanges`, `TestRollbackIsUncertainAcrossAStepOfTheFormerPrimary` and `TestChangeAfterTheCutThatFollowsAStepHasAnExactTime`.
