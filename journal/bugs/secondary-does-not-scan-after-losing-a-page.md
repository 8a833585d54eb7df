# A secondary does not scan after one of its ranges has lost a page (open)

- **Found by** an independent tester, by reading. A test of the puller on the real state machines then reproduced it.
- **Symptom.** A majority of a range's replicas returns to a state from the last seconds, which no witness has recorded. The range of the inbox has finished the page. The bucket stays complete without those versions.
- **Cause.** `resumeRange` records a gap only in a feed. A puller learns of a recovery, but not of a resumption.
- **Not fixed.** These options were only reasoned through:
  - Treating a resumption as a recovery makes every secondary incomplete, and so unreadable, after each power loss, although that loses nothing on disks that honor fsync.
  - A scan that keeps the bucket complete needs a new count of resumptions in each range, a copy in the cursor, a poll of every range of every secondary, and a check in the promotion. That protocol change needs a model check.
- **Test.** `TestKnownIssueSecondaryDoesNotScanAfterItsRangeHasLostAPage`.
