# The status and a promotion misjudged an unfinished fence

- **Found by** an independent tester of the fix for unfenced primaries.
- **Symptom.** Before `upgrade finalize`, the role was `fenced` while 14 of 14 available ranges accepted writes. After it, `site promote --force` at a partly fenced site exited with 0, although no range accepted writes.
- **Cause.** The status counted from the controller's attempt, which can wait for a pending change. The promotion read the published role, which stays `primary` while a range is unavailable.
- **Fix.** Both read the pending change of the system range, which also outlasts a controller. Until the fence begins, the link is a `blocked` primary. The promotion waits for the fence, and `--all` selects such a bucket.
- **Test.** `TestBucketWhoseFenceHasNotBegunIsNotReportedAsFenced`, `TestPartlyFencedBucketIsNotPromoted`.
- **Cost.** One read of the system range for each primary when a controller starts.
