# Filters for the lookups that find nothing

## Problem

With request tokens, apply was 36% of all CPU time in a load of 4 KiB PUTs, and 41% in one of lock extensions. Over half of it was lookups that found nothing: the token of a first attempt,
and the head of a new key. Tables have Bloom filters, but a memtable has none, and one walk of a 64 MiB skip list took about 6 µs of cache misses. A busy range applies on one
goroutine, so this is latency as well.

## Options

| Option | Verdict |
|---|---|
| Smaller memtables | A quarter of the size removes about 1.4 of 12 levels, and adds flushes. Not built |
| A filter of the keys in the memtables, and lookups in the tables alone | Would also help lookups that hit a table. But it must see every write of the store, with snapshots and ingestions, and know what is flushed. One missed path is a wrong answer. Not built |
| The leader looks up, and the followers trust it | A proposal precedes the apply of earlier entries, so the leader would have to track those. Not built |
| A first attempt needs no token lookup | It can arrive after the second |
| **A filter of a whole column of one range, in the machine's cache** | Chosen |

Apply writes every record through one function, so the filter sees all writes from its start. A scan adds the earlier records, 64 for each lookup that happens meanwhile, and the filter answers
only once that has ended. It only skips reads, so replicas need not agree on it.

Thousands of ranges with a million records each would need gigabytes. So a filter lives only while its range has a lookup every 10 s for each 32 records of its capacity. That bounds
the memory by the node's rate, at 64 MB for 100,000 lookups a second. A large range with little traffic therefore gains nothing. The token column of such a range is small, and has its own filter.

The filter also holds each record key without its suffix. That lets CreateMultipartUpload skip the scan for its key's tokens.

## Gain

Shares of all samples, with 128 clients on three shared cores:

| Load | Lookups that find nothing, before | After | Filling the filters | Apply, before | After |
|---|---|---|---|---|---|
| 4 KiB PUT | 20.2% | 3.8% | 2.3% | 36% | 25% |
| Lock extension | 18.8% | 2.7% | 1.9% | 41% | 31% |

Those runs lasted seconds, so their filters were still growing. That version sized a full filter by its last scan, and so often scanned twice; it now quadruples.

What remains of a PUT's apply is its four inserts (8%) and decoding (3.5%). A lock extension still reads its version (10%).
A GET spends 27% on its four lookups, which find their records, so no filter helps it.
