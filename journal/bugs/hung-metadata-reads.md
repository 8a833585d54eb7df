# A leader whose disk hung for reads kept its ranges

**Found by** an independent check of disk faults.

**Symptom.** With every read of a table blocked on one node, all GETs of its uncached keys timed out, and `status` was healthy.

**Cause.** Only the log writer announced a stall.

**Fix.** The store counts its running file reads, and announces one that has lasted 2 s. Replicas whose reads work then elect another leader, without the stalled one's help,
since its apply may hold the replica's mutex. Its replicas count as lagging, and are replaced after the replacement delay.

**Rejected.** Reusing the flag of a stalled log write. That excludes the store from elections, so one hung read and one dead node would have stopped a range whose two live replicas can vote.

**Tests.** `TestHungReadFailsOver`, `TestStoreWithAHungReadStillVotes`.

**Cost.** A few atomic operations per file read. A disk whose reads are slow, but take under 2 s, is still not avoided.
