# A secondary answered as complete for seconds after it had lost changes

- **Found by** the developer of [the change counts](secondary-does-not-scan-after-losing-a-page.md). An independent tester reproduced it on the state machines.
- **Symptom.** A range resumed without its last page. Until the controller's next comparison, it answered `NoSuchKey` for an image whose manifest was readable, without `x-rangestore-incomplete`.
- **Cause.** The range knew that it might have lost commands, but only the periodic comparison acted on that.
- **Fix.** From cluster version 6, a resumption without proof of intact disks marks the range's copy of each secondary as unconfirmed. So does the apply of a page whose copy is missing. A gateway holds the answers of such a range.
  The controller stops the puller, finishes the release and compares the counts. It then clears the marks that it has read, or makes the bucket incomplete.
- **Rejected.** Answering as incomplete meanwhile needs no wait, but every harmless power loss would then show that header. Comparing beside a running puller proves nothing, because a release in progress hides a loss.
- **Cost.** After a power loss, reads at a secondary wait for the next comparison: up to 5 s, or up to a minute for a bucket whose comparison takes seconds. They get `503` after 10 s, and so while another range of the bucket stays unavailable.
  The periodic comparison reads the control record twice.
- **Tests.** `TestResumedRangeOfASecondaryIsUnconfirmedUntilItIsKnownToHaveItsChanges`, `TestRangeThatAppliesAPageWithoutItsCopyIsUnconfirmed`, `TestAnswerOfAnUnconfirmedRangeIsHeld` and `TestSecondaryAnswersAfterAPowerLossWithoutItsPrimary`.
