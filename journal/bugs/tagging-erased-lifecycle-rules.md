# Tagging a bucket erased its lifecycle rules

**Found by** an independent tester, who tagged the buckets of an account while its limits changed. 19 of 20 buckets lost their rules.

**Cause.** A change of the tags does not read the lifecycle, which can have megabytes, because it leaves the configuration equal. Accounts broke that assumption:
every change of a bucket also copied the account's current limits. With outdated limits, the configuration without its lifecycle was published.

**Fix.** From cluster version 6, a change of the tags leaves the limits to the monitor. At version 5 the command keeps its effect, so the controller refreshes outdated limits first,
under a lock that keeps the limits unchanged until the command has been applied.

**Cost.** Until `upgrade finalize`, the cluster's changes of bucket tags run one at a time, with one more read.

**Rejected.** A check without the lock, because the quota monitor can change the limits in between. Reading the lifecycle, because tagging would then wait for every range.

**Test.** `TestTaggingKeepsTheLifecycleOfABucketWithOutdatedLimits`, at both versions.
