# A damaged metadata table was never discarded

**Found by** an independent check of the core, in two forms.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With many idle replicas blocked on one table, `replicas_damaged` stayed for good | Each retried every 5 s at its own phase, and forgot its leader for a moment. The monitor needs 2 s in which all have one. | The replicas of a store retry at the same tick, and once a minute while another replica can repair them | `TestBlockedReplicasRetryAtTheSameTick` |
| 16 damaged bytes in a filter block stalled the node's apply and its repair | At every checksum failure Pebble searches the block for a flipped bit, which took 3 to 4 s, under a replica's mutex | The file wrapper remembers the block, verifies it itself, and fails the read before Pebble sees it | `TestDamagedBlockReachesPebbleOnlyOnce` |

**Rejected.** No retry at all while a source exists: another range can delay the discard, and a passing error would then block the replica for as long.

**Cost.** The first read of each damaged block is still slow. The block's position is parsed from Pebble's message; the test fails if that changes.
