# A gap or a default retention hid the lag

- **Found by** an independent tester of the fix for paused links.
- **Symptom.** A power loss at the primary lowered the lag of a paused link from 34 s to 9 s. A link that a default retention blocked had a lag of 0, and no pending bytes.
- **Cause.** A gap replaces the pending pages by a scan, and their times went with them. The default retention ended the pull before it had read the feed.
- **Fix.** The cursor keeps the time of the oldest dropped page until the scan has ended. A link that a default retention blocks runs as a paused one, so it records its backlog.
- **Test.** `TestLagOutlastsGapsUntilTheirScanHasEnded`, `TestDefaultRetentionOfThePrimaryRaisesNoMaximumOfTheSecondary`.
- **Cost.** One field in the cursor.
