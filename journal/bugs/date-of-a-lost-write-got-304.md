# The date of a write that a forced promotion had lost got 304

- **Found by** an independent tester.
- **Symptom.** The former primary acknowledged a manifest after `promote --force`. `If-Modified-Since` with its date got 304 at the new primary.
- **Cause.** The new primary retired only the dates before its promotion, and forgot even those at the next change of the link. A version with the same date as a lost write matched too.
- **Fix.** After a forced promotion no date matches until the peer reports that it is no primary, or is removed, or the bucket is unlinked. The dates until then, by the later of both clocks, stay retired and shared.
  From cluster version 6 the link keeps that time across later promotions.
- **Test.** `TestFencedSiteAndPromotedSiteGiveNoStaleAnswer`.
- **Cost.** Date conditions always count as modified while the former primary is away, and `If-Range` with a date restarts a download of what was written meanwhile.
