# `secret rotate` waited for an archive log, and is slow on slow disks

**Found by** a developer who examined a repeated failure of the case of [an earlier bug](rotation-waited-for-an-export.md).

**Symptom.** On a busy machine, all 7 metadata nodes still reported `secret_purging` 60 s into a rotation.

**That failure was most likely slow syncs.** A rotation purges three times: after the rewrap, after adding the data key, and after activating it.
The report lacked the line about the new data key, so two purges had ended and the third was running. It also named the nodes without a replica of the system range, which wait for no other node.
Such a node makes about 260 syncs in a rotation besides those of its WAL, mostly for Pebble's flushes and compactions. The nodes' logs of the failed run were not kept.
These are single runs without any recovery, on tmpfs, with a delay that `strace` injected into each sync:

| Delay | Rotation | Report at 60 s |
|---|---|---|
| 1 ms | 13 s | None |
| 170 ms | 80 s | The same as in the failure |
| 300 ms | The command gave up after 2 minutes, in the third purge | The second purge |

A sync on that machine took 170 to 435 ms a quarter of an hour after the failure. The number of syncs is unchanged.

**A separate cause, found by reading.** A replica truncates its log up to the index that it had applied when its purge began, and only after the archive has copied those entries to a log.
Only the leader's purge requests that log. A follower that begins later, as after a restart, waited for the next regular one.
Its age limit grows by a second for each active range that the leader's node leads, up to 5 minutes, and the command waits for 2.

**Fix.** The age limit of the system range is always 10 s.

**Rejected.** A request from the follower, which needs a new message. Making every log of the system range urgent, which writes one per second.

**Cost.** One small log per 10 s in the whole cluster, as small clusters already write. A late follower still delays each purge by that long.

**Wrong guess.** That this wait caused the report. It cannot delay a node without a replica, and no traced run showed it.

**Test.** `TestPurgeOfAFollowerDoesNotDependOnTheRangeCount`.
