# A primary with unavailable ranges was not fenced

- **Found by** an independent tester. The stale reads were a documented limit.
- **Symptom.** 45 s after `promote --force`, the former primary still acknowledged writes, and showed the role `primary`. A fenced site served stale reads.
- **Cause.** The fence was an ordinary bucket change. Unavailable ranges kept all 64 slots of such a change, and one pending change kept the fence from beginning at all.
- **Fix.** A range keeps a slot for at most 1 s, or 20 ms during a fence. Fences have their own queue, and from cluster version 6 the system range merges one into the pending change, under a higher generation.
  The superseded step ends when a range refuses its generation. The status shows `fenced` after 3 s even if the change cannot be published; the peer hears only the published role.
  The ranges of a fenced bucket answer only reads of an existing version by an ID other than `null`.
- **Rejected.** A list of fenced buckets in the gateways' configuration would be a second mechanism, and would stop neither lifecycle nor delegated uploads.
- **Left.** Before `upgrade finalize`, a fence still waits for a pending change, because merging changes the effect of a logged command.
- **Test.** `TestFenceReachesEveryAvailableRange`, `TestFencedSiteAndPromotedSiteGiveNoStaleAnswer`.
- **Cost.** A fenced bucket cannot be listed or verified until it is demoted. Every unavailable range of a bucket has a command in flight during a change.
