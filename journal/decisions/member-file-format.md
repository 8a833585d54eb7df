# Member file format and recovery

## Problem

A member file must survive a crash at any point, lose as little as possible to bit rot, accept deletions and
repair writes after it is sealed, and return the space of 4 KiB shards. A disk has thousands of them.

## Options

| Question | Options | Choice |
|---|---|---|
| The last, partial block of a batch | Rewrite it with the next batch, or pad it | Pad: a torn rewrite could destroy acknowledged data. It costs 2 KiB per batch; 500 shards of 4 KiB with 39-byte keys take under 3% more than their payload. |
| Finding the footer when records follow it | A separate index file, a pointer in the first block, or a pointer in each batch's trailer | The trailer: no write in place, and a rewrite is one rename. |
| Index of an open member | Hash map, or B-tree | B-tree: listing and sealing need no sort, and write IDs arrive nearly in order. Lookup and insertion take about 1.5 µs per shard under load, so a [hash table](shard-batches.md) replaced it later. |
| Resuming after a damaged header | Skip to the next batch, or search for a header | Search. Header checksums are seeded with the member and offset, so a stored copy of a member file is never taken for records. |
| Freeing small shards | Punch each record, or merge deleted neighbors and rewrite | An unaligned 4.2 KiB record rarely contains a whole block. Merging frees runs of deleted records; a rewrite frees scattered ones. |

## Failures

The test that crashes before every write and sync, and again during recovery, found the first. The test of
concurrent changes found the second.

1. I took any bytes after a batch as proof that the batch was synced. But recovery appends a footer after a
   torn batch, so a second crash made the dropped record count as acknowledged and damaged. Now the last batch
   with a trailer is always verified, and the footer's trailer is written only after the footer is synced.
2. A trailer first held only the inventory digest before its batch. If that batch deleted shards whose blocks
   were then punched, a scan reported them as lost. Holding the digests before and after costs one more index
   lookup per shard.

A third came from the author of repair: a disk can leave a coded volume and return in another slot, and a
gateway with the former record then used the wrong shard, with valid checksums. Coded reads now name their slot.

I first planned to rewrite only sealed members, at 25% waste. On a small cluster nearly all data is in open
members, so idle open members are rewritten too, at 5%.

## Known limit

Bit rot in the last batch of a member that was open at a crash cannot be told from a torn write. The shard is
dropped, and the inventory comparison after the restart restores it.
