# An idle range does not record a follower's new boot

**Found by** an independent tester. **Open:** no fix has been tried.

## The loss of a failure domain after a restart stops idle ranges

**Symptom.** After a metadata node has restarted, a later loss of one failure domain with a leader and half of the witnesses leaves ranges without writes at `ranges_awaiting_witnesses`.

**Cause.** A range records a follower's new boot only when that follower acknowledges an entry.

**Test.** `TestKnownIssueDomainLossAfterARestartStopsAnIdleRange`.

## Clean restarts can reset change feeds

**Symptom.** If a metadata node restarts twice while a range is idle, the next failover resets its cursors and webhooks, and begins a quarantine.

**Cause.** The range has recorded neither new boot, and accepts only the direct successor of a recorded one as intact.

**Test.** `TestKnownIssueTwoCleanRestartsCountAsLostWrites`.
