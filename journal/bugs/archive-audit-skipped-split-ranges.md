# The archive's audit skipped both sides of a split

- **Found by** a review of the archive. A test showed it, not a running cluster.
- **Symptom.** A blob from before a split is lost. Neither side can be restored, and the archive reports no lag, until their next bases: after a minute, or later if other ranges are due first.
- **Cause.** The audit followed only a range's own blobs, so it omitted the ranges that had no base since their split.
- **Fix.** It follows splits in logs and tails, as a restore does. A tail that it could not read makes the result unavailable instead of lost.
  Stores ask about such ranges from cluster version 4, because an earlier collector would report them all as lost.
- **Test.** `TestLostBlobOfASplitRangeLeadsToNewBases`. In 60 seeded histories with splits and crashes, the audit reported no false loss.
