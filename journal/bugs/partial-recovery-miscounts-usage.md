# After a partial `recover`, an untouched bucket had wrong usage counters

**Found.** An independent tester of aged clusters. A bucket that listed 100 objects counted 10, as `complete`.

**Cause.** A split leaves a bucket's totals on its left side, so the reconciliation recounts each run of ranges that divided buckets connect. It took each page of 4,096 buckets for a range, and so ended the run inside a range. The recount resets a whole range, including the totals that it held for the next one, which was not recounted. `range resume-deletions` and `range end-quarantine` counted pages as ranges too.

**Fix.** A full page continues into the next one. If a range happens to end there, the run is only longer than needed.

**Rejected.** Returning the range's end with each page would not work with leaders of earlier releases.

**Cost.** None. Counters that are already wrong stay so, until another recovery recounts their ranges.

**Test.** `TestRecountPassesThroughARangeOfSeveralPages`.
