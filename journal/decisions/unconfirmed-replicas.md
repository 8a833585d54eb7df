# Unconfirmed replicas, and when to migrate

## Problem

The first release could open a store with a gap. The second compared the replicas after the migration, but served meanwhile, and kept the need
to compare in memory, so an interrupted first start cancelled it. A range whose two live replicas differed kept serving too. If the third node
returned empty, it got a snapshot of the leader, and those two outvoted the last intact replica.

## Options

| Option | Verdict |
|---|---|
| Store the due time of the comparison | Not enough: the damaged leader answers 404 until the comparison ends, and the time is overwritten when the entry applies, before any result. |
| A second flag beside `is_diverged` | Not needed. Both mean that no majority vouches for the records, and the existing field is understood after a rollback. |
| Refuse until a majority agrees | Chosen. The flag is written in the batch that raises the format version. |
| Send snapshots, and track which replicas are copies | More state, only to add a replica to a range that serves nothing. |
| Prefer the replica with more records | Wrong for a lost deletion. The size is logged, and the operator decides. |

The cost is one scan of all metadata before a migrated cluster serves. That scan ignores the rate limit, and a store starts 8 comparisons per
250 ms. It was not timed on a large store. An unconfirmed replica reports itself as suspect, which already moves leadership away and keeps
others from discarding tables on its account.

A member can skip or lose a digest, so the leader repeats the comparison. A fixed delay could supersede a slow member forever; the delay doubles.

An accepted replica decides only after every live member has answered, so a majority overrides a wrong command. If several are accepted, all pick
the first in the descriptor, or they would invalidate each other.

Stores that the second release migrated cannot be told from new ones. Their ranges that were never compared therefore become due once, in the
background. The first attempt did that at every start, which also rescanned the young ranges of every new cluster.

## A node that restarts too early

A flag for the migration would break the documented upgrade. Refusing only while a peer answers with the old protocol misses a restart of all hosts,
in which the early node may be first. So the node waits until one metadata node answers with the new protocol and none with the old. A majority
was rejected for storage nodes, whose join addresses may be mostly obsolete. Two early nodes can still migrate each other while all others are down.

## Secrets in WAL files

Pebble keeps up to five obsolete WALs for reuse, and overwrites only their beginning. Its switch for that lasts for the life of the process. The purge
instead rotates to a new file and deletes the older ones. Pebble deletes all of them at open, so the restart of the upgrade cleans a store that was migrated earlier.

## Excision

An excision is durable in the MANIFEST. The invalidation of its replicas was synced only to the WAL, whose tail may be lost unnoticed; it is now flushed.

## No loop of synced writes

A review suspected that diverged replicas repeat synced writes without a timer. They do not. Under continuous requests, two stores with a diverged range wrote 696 bytes in 3 s, in each of 12 runs:
those are the paced comparisons. A range that a contradicting follower has suspended, and a cluster beside a diverged disk, write nothing in 5 s. The tests of all three states now assert that.
