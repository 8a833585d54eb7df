# Enabling object lock could always time out on a large bucket

**Found by** an independent review of the code.

**Symptom.** By reading: `503` at every attempt, once the bucket's ranges took 5 s in all to confirm their archives.

**Cause.** The timeout for the system range's archive began before the visit of those ranges, which has timeouts of its own.

**Fix.** It begins after the visit.

**Test.** `TestSlowRangesDoNotUseUpTheWaitForTheArchiveOfTheSystemRange`.

**Not changed.** Recreating a bucket with millions of unexpired request tokens can take longer than one request. The controller continues the copy, and a
retry succeeds once it has ended: `TestKnownIssueInheritingManyTokensOutlastsARequest`.
