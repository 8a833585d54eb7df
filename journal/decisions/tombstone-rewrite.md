# Bounding the cost of tombstones in listings

## Problem

A listing steps over every point tombstone and the value below it. With 1 key in 10,000 live, a page of 1,000 keys
crosses 10 million deleted ones. The target is 100 ms at p99, during the deletes, after them and after a restart.

## Choice

Each replica counts deletes per column and keeps only their lowest and highest key. At a threshold it walks that span
in bounded steps, and takes the density from the iterator's statistics. Runs with at least 8 dead entries per live record
become one range tombstone and their live records. The memtable is flushed after 40,000 rewritten entries.

Keeping and sorting the deleted keys was rejected on paper: it costs half a megabyte per active range, and after a restart
or split it knows nothing. Measuring the density finds old tombstones as well.

## Numbers

The live column alone, in ranges of 2 million keys. Cells are CPU milliseconds of the listing thread for the first page,
because the shared machine had a load average of 60 to 350. Single runs. A restart empties the block cache, not the page cache.

| Keys, delete order | Rewrite | p99 during | Right after | After restart |
|---|---|---|---|---|
| 4 million, key order | off | 373 | 35 | 98 |
| 4 million, random | off | 109 | 588 | 70 |
| 4 million, key order | a pass per 2,048 deletes | 17 | 14 | 56 |
| 4 million, key order | growing passes (chosen) | 18 | 7 | 12 |
| 4 million, random | on | 3 | 15 | 1 |
| 4 million, 32 interleaved streams | on | 13 | 12 | 0.4 |
| 20 million, random | on | 6 | 10 | 5 |
| 50 million, key order | on | 12 | 0.3 | 0.6 |

Through the whole state machine (`BenchmarkListDuringDeletes`, 10 million keys in a versioned bucket, wall time, before
passes grew), p99 was 81 ms in key order and 8 ms in random order; the first page after a restart took 36 and 6 ms.

The passes cost 0.3 µs per delete in key order and 5 to 8 µs otherwise. The longest step in a run took 4 to 160 ms of CPU,
during which the range applies nothing; the cause of the longest ones was not examined.

## Wrong guesses

- A fixed small pass looked best in key order. But every range tombstone costs a listing one seek, which is a block read
  after a restart. Passes now grow to 16,384 deletes while they find almost no live record.
- The first test held a snapshot to keep compactions from dropping tombstones, and passed with the rewrite switched off:
  the iterator still reported only 10,001 entries. The test now keeps all records in the memtable.

Not measured: 50 million keys in random order, a cold page cache, and the same load through Raft and S3.
