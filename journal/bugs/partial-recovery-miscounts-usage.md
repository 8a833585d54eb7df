# After a partial `recover`, an untouched bucket had wrong usage counters

**Found.** An independent tester of aged clusters. A bucket that listed 100 objects counted 10, as `complete`.

**Cause.** A split leaves a bucket's totals on its left side, so the reconciliation recounts each run of ranges that divided buckets connect. It took each page of 4,096 buckets for a range, and so ended the run inside a range. The recount resets a whole range, including the totals that it held for the next one, which was not recounted. `range resume-deletions` and `range end-quarantine` counted pages as ranges too.

**Fix.** A full page continues into the next one. If a range happens to end there, the run is only longer than needed.

**Rejected.** Returning the range's end with each page would not work with leaders of earlier releases.

**Cost.** None. Counters that are already wrong stay so until the next reconciliation pass.

**Test.** `TestRecountPassesThroughARangeOfSeveralPages`.

**Before the recount.** A second tester read that a rebuilt range answered as `complete` until the recount reached it, although it may have lost a split that its neighbor has. That lasts as long as
the reconciliation waits for any other range. Such a range now counts as incomplete until it is reconciled (`TestUsageOfARebuiltRangeIsIncompleteUntilItsReconciliation`). It was not shown on processes.

**Between two recounts.** Two ranges of a run that were not rebuilt get their recounts in parallel. If one had finished its backfill before the other got the command, their bucket was wrong and `complete` until then.
That needed a failure of the second range, or of the controller, just after the inspection, and was not shown on processes either.
Each page of counters now has the epoch of its range's last recount, and a bucket whose ranges disagree is incomplete (`TestUsageIsIncompleteBetweenTheRecountsOfTwoRanges`). Only answers change, so it needs no cluster version.

That also exposes the buckets that the first bug has miscounted. So that they do not stay incomplete, every reconciliation pass recounts a run with different epochs (`TestRunWithDifferentUsageEpochsIsRecounted`),
and `range resume-deletions` runs one. A pass at each change of controller was rejected, because it would query every range for a case that needs 4,096 buckets in one.
A range whose leader runs an earlier release reports no epoch, and is not compared.
