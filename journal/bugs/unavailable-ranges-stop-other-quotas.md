# Unavailable ranges stopped the quotas, lists and metrics of other buckets

**Found by** independent checks of the operator's tools and of object semantics, and by a design review.

**Symptom.** Beside 32 or more unavailable ranges, an available bucket grew to 48 times its quota, and an emptied one stayed refused. One unavailable range
removed `bucket list` and every bucket metric.

**Cause.** `SumUsage` had 32 slots and one deadline. The unavailable ranges held all slots, so every later span failed in every round. `readUsage` discarded the sums after any error.

**Fix.** A query gives up its slot after 50 ms, or sooner if that is needed to start all queries within 2 s. Skipping the ranges without a leader was rejected as the only
measure, because a hung range looks healthy. A list marks the affected buckets as `unavailable`, and the metrics omit them and report `usage_complete` 0.
The rerun still overshot by about 20 s of writes, because the timeout delays both a reading and its result. It is now 5 s, which keeps the documented 10 s.

**Test.** `TestUnavailableRangesHideOnlyTheUsageOfTheirBuckets`.

**Cost.** Slow ranges get more than 32 concurrent usage queries, at most one each.
