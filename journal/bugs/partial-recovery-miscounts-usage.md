# After a partial `recover`, an untouched bucket had wrong usage counters

**Found.** An independent tester of aged clusters. A bucket that listed 100 objects counted 10, as `complete`.

**Cause.** A split leaves a bucket's totals on its left side, so the reconciliation recounts each run of ranges that divided buckets connect. It took each page of 4,096 buckets for a range, and so ended the run inside a range. The recount resets a whole range, including the totals that it held for the next one, which was not recounted. `range resume-deletions` and `range end-quarantine` counted pages as ranges too.

**Fix.** A full page continues into the next one. If a range happens to end there, the run is only longer than needed.

**Rejected.** Returning the range's end with each page would not work with leaders of earlier releases.

**Cost.** None. Counters that are already wrong stay so, until another recovery recounts their ranges.

**Test.** `TestRecountPassesThroughARangeOfSeveralPages`.

**Before the recount.** A second tester read that a rebuilt range answered as `complete` until the recount reached it, although it may have lost a split that its neighbor has. That lasts as long as
the reconciliation waits for any other range. Such a range now counts as incomplete until it is reconciled (`TestUsageOfARebuiltRangeIsIncompleteUntilItsReconciliation`). It was not shown on processes.

**Still open.** Two ranges of a run that were not rebuilt get their recounts in parallel. If one has finished its backfill before the other has got the command, their bucket is wrong and `complete` until then
(`TestKnownIssueUsageIsWrongBetweenTheRecountsOfTwoRanges`). That needs a failure of the second range, or of the controller, just after the inspection, and was not shown on processes either.
Comparing the epochs of a bucket's ranges in each query would close it, but would leave the buckets that an earlier `recover` has miscounted incomplete for good, unless they are recounted too. That was not built.
