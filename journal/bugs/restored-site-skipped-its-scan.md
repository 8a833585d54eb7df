# A restored site skipped its failback scan

- **Found by** an independent tester.
- **Symptom.** A former primary was restored from images that preceded its planned switchover. After `demote` it was complete without the writes in between.
- **Cause.** A secondary skipped the scan after any planned promotion from its epoch, without evidence that the promotion had seen its present state.
- **Fix.** A site that was fenced always scans. From cluster version 6 each demotion also has a random ID, which the promotion repeats. That covers a restored site which is demoted before it hears of its peer.
- **Rejected.** Comparing the times of the two feeds fails once the restored site has accepted a write.
- **Test.** `TestOnlyTheDemotionThatAPromotionFollowedSkipsTheScan`.
- **Cost.** One field in the link, and one in the promotion.
