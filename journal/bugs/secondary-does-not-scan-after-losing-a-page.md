# A secondary did not scan after one of its ranges had lost a page

- **Found by** an independent tester, by reading. A test of the puller on the real state machines then reproduced it.
- **Symptom.** A majority of a range's replicas returns to a state from the last seconds, which no witness has recorded. The range of the inbox has finished the page. The bucket stayed complete without those versions.
- **Cause.** `resumeRange` records a gap only in a feed, and a secondary has none. A puller learned of a recovery, but not of a resumption.
- **Fix.** From cluster version 6, each range counts the changes that it applies, and the control record those that it releases. The sum of the ranges must lie between the finished and the released count, and no range may have a page beyond the released one.
  The controller checks that every 5 s without the peer, and twice in a promotion. A mismatch makes the bucket incomplete, and a scan follows.
- **Rejected.**
  - Treating a resumption as a recovery makes every secondary incomplete after each power loss, although that loses nothing on disks that honor fsync. `promote --force` would then refuse after a regional outage.
  - A scan after each resumption that keeps the bucket complete lets a forced promotion keep the hole. It also ends the history of a rollback, and turns dropped removals into `absent` versions.
  - A list of the last page of each range in the control record grows with the number of ranges.
- **Wrong guess.** Counting every applied change is not enough. A range can lose a sealed copy between the release and its apply, which then skips the version like one that the source has reclaimed. So a page names its omitted versions, and a range does not count any other version without a copy.
- **Cost.** One query for each idle secondary and one for each of its ranges, every 5 s or at most 5% of the time. `promote --force` waits for every range before it begins, and no longer only before it ends.
- **That fix was incomplete.** At first, [reads counted as complete until the next check](secondary-answered-before-it-found-a-loss.md).
  The first fix also missed a lost copy [beside 1,000 omitted versions](omitted-versions-hid-a-lost-copy.md).
- **Tests.** `TestSecondaryScansAfterARangeHasLostAPage`, `TestCopyThatIsLostBeforeItsPageIsAppliedCountsAsALoss`, `TestEveryRollbackOfRangesIsHarmlessOrFound` and `TestSecondaryIsIncompleteFromALossOfChangesUntilItsScan`.
  `TestSecondaryIsAlwaysAtACut` now also requires after every command that no loss is reported. These run on the real state machines; the abstract model was not extended.
