# A delayed write was backdated

**Found by** independent checks of the whole system and of object semantics.

**Symptom.** A PUT that a partition held for 14 s got the time at which it was sent. A rollback to a time in between kept it, and `If-Modified-Since` answered 304.

**Cause.** The gateway stamped a command once, and repeated its bytes for 30 s.

**Fix.** The leader appends a `CommitTime` as it puts the command in its log, and a read of the key that arrives later waits for the outcome. A later leader commits or discards the entry before it serves,
so the stamp is a valid point of linearization. It also raises the upper bounds from which lifecycle ages, default retentions and `reclaim-delay` start, and never lowers them.

Rejected: one stamp per entry would save bytes, but a rebuild of part of a range would skip its key. A stamp at the arrival of the request would precede a wait for an election. Refusing old commands
would still trust the gateway's clock.

**Limits.** Listings [did not wait at first](listing-overtook-a-stamped-write.md). A leader without a heartbeat since its start [used the sender's time](leader-without-a-time-backdated-writes.md).

**Cost.** About 35 bytes in the log for each command but a part, and 5 in a version record. A GET or HEAD waits for the commit of a write to the same key.

**Tests.** `TestDelayedCommandHasTheTimeOfItsLeader`, `TestReadWaitsForTheEarlierStampedCommandsOfItsKey`.
