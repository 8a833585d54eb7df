# Lifecycle removed a version before its replication

**Found by** an independent tester, from the bug reports of other stores.

**Symptom.** While a link was paused, a rule expired a noncurrent version. Neither site had it afterward, although the secondary had a delete delay of 7 days.

**Cause.** The lifecycle scan looked only at the role of the bucket.

**Fix.** In a bucket with a secondary, the leader drops from its plan each removal of content that the secondary is not known to have. The evidence is a checkpoint: an uptime, and the feed's round read after it.
A complete secondary that reports a later cut of this epoch has every version created until then. The command already lists its planned actions, so no format changes.

**Rejected.** Comparing commit times with a cut's resolved time is wrong after a step back of the clock. Holding back the reclaiming of bytes would also cover clients' deletions, but an outage of the link could then fill a primary with data that nobody can see or delete.

**Cost.** Expired versions keep their space while the link is behind. A pass waits up to 5 s for a new checkpoint, about once a day for each bucket and metadata node. With more lag, the removal waits for the next pass, 6 hours later.

**Test.** `TestLifecycleRemovesOnlyReplicatedVersions`.
