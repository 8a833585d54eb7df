# A restored metadata disk was not refilled while `status` was healthy

**Found by** an independent check of the replication core; the lagging follower by a review of this journal.

**Symptom.** A node returned with an image that lacked replicas of idle ranges, and accepted no connections for its first seconds. It stayed without them,
`status` was healthy, and the failure of one more node stopped those ranges. Likewise, a follower that stopped within 256 entries of its leader counted as current for good.

**Cause.** The leader kept the follower's `match` from its previous boot. It woke once, lost those heartbeats, and became quiescent again.
`isKeepingUp` looked only at the distance in entries.

**Fix.** A follower lags, and keeps its leader awake, until it has responded from its current boot. It also lags once its `match` has stood behind the commit index for 2 s.
A message now carries the boot of its batch, so an acknowledgment that waits in an inbox across a restart is not credited to the new boot.

**Tests.** `TestRestoredStoreLagsUntilItsMissingReplicaIsRefilled`, `TestFollowerThatStaysOneEntryBehindIsLagging`.

**Cost.** The ranges of a restarted node that cannot vote yet send heartbeats until it can, and count as under-replicated.
