# One tenant's bucket changes overloaded the controller

**Found by** an independent tester.

## A flood of bucket changes delays those of all tenants

**Symptom.** Hundreds of large configuration changes per second for one bucket delay other bucket changes and key revocations by up to 30 s, or make them fail.

**Cause.** Each waiting change is proposed to the system range, even if the bucket's queue is full. The range decodes that whole queue for each, in one order for all tenants.

**Open.** No fix has been tried. Shown by `TestKnownIssueRefusedBucketChangesLoadTheSystemRange`.

## Continuous bucket changes postpone the bucket's quota

**Symptom.** A key that keeps over a second of configuration changes waiting can write beyond the bucket's quota for as long as it does so.

**Cause.** Stored changes run before the change that marks the quota as exceeded, and newer ones keep being stored.

**Open.** No fix has been tried. Shown by `TestKnownIssueBucketChangesPostponeTheQuota`.

## Large lifecycle rules can replace the controller

**Symptom.** With 4 MB of rules and 64 ranges, any change of the bucket takes about 10 s. A metadata node can exceed its memory budget, and the controller can change.

**Cause.** Every change sends all rules to 64 ranges at once, even if they are unchanged.

**Open.** No fix has been tried. Shown by `TestKnownIssueEveryBucketChangeSendsTheLifecycleToAllRangesAtOnce`.
