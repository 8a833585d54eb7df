# Listing at scale, through Raft and S3

The tombstone rewrite had been measured on the state machine alone. These runs put 25 million keys and as many delete markers
through a three-replica cluster, with `scaletest`. The machine was shared (load average 45 to 190 on 32 cores), so variants ran
at the same time, not one after another. All are single runs.

## The loader

- **Idempotence without tokens.** A token per command would have stored a record per version. A PutObject already repeats
  safely under its write ID, and `If-Match: *` makes a delete repeatable without consuming an ETag.
- **No record of what was written.** Each stream fills blocks of keys in order, with one batch per version. A binary search over
  the blocks finds where to resume.
- **Synthetic digests.** Empty objects all have one MD5, which compresses to nothing and identifies no version. With it a version
  took about 80 bytes; with a digest derived from its indexes, a CRC and a lock, 176.
- One RPC per command, started without a goroutine, costs the loader 4.5 µs. A replica spends 30 to 50 µs, so a batch RPC was not built.

## Bottleneck 1: L0 grew deep

After 20 million keys, three nodes used 25 cores for 60,000 versions/s. Two thirds of that was the lookup of each key's head
record, opening one table per L0 sublevel. Pebble starts a second compaction only at 10 sublevels.

One replica, 5 million versions, 16 streams:

| Variant | CPU µs per version | L0 sublevels at the end | Longest pause |
|---|---|---|---|
| Before | 58 | 11 | 221 ms |
| Another compaction per 2 sublevels | 53 | 9 | 249 ms |
| **That, and tables end at column boundaries** | 49 | 5 | 252 ms |
| That, with 2 MiB tables in L0 and a 64 MiB base level | 44 | 3 | 1,262 ms |

The last was rejected for its pause. It flushed 39 times against 52, so memtables queued, probably behind one fsync per table.

## Bottleneck 2: reads waited for apply

During deletes in key order, p99 was 251 ms (flat) and 268 ms (delimiter), but 25 and 28 ms right after them. Tombstones were
the expected cause, and were not: a read waits until the entries in flight are applied, and two entries of 256 KiB hold about 5,000 deletes.

1.2 million keys, 8,000 deletes in flight. Two rounds, each with four clusters at once:

| Commands per entry x entries in flight | Deletes/s | Flat p99 ms | Delimiter p99 ms |
|---|---|---|---|
| Unlimited x 2 | 50,600 | 379 | 597 |
| 512 x 2 | 47,000 | 101 | 134 |
| 256 x 2 | 37,400 | 95 | 93 |
| 128 x 2 | 33,900 | 55 | 78 |
| Second round: 512 x 2 | 35,600 | 103 | 211 |
| **256 x 3** | 35,600 | 103 | 126 |
| 256 x 4 | 36,900 | 128 | 170 |
| 128 x 6 | 35,600 | 110 | 131 |

Latency follows the commands in flight. 256 x 3 has the throughput of 512 x 2, which is 7% below the unlimited one. The cost:
one range commits at most 768 commands per Raft round trip.

At full size p99 then fell to 71 and 97 ms, at 54,000 deletes/s against 48,000. That run was not concurrent with the first, and the
machine was less loaded (45 to 120 against 45 to 180), so part of the gain may be from that.

In random order with 48,000 deletes in flight, all 62 ranges are saturated at once, and p99 was 1,072 and 3,031 ms. The same
pages took 52 and 45 ms right after the last delete, and 26 and 93 ms during a run of 3 million keys with 500 in flight. So this too
appears to be queueing: each of a page's ranges waits its turn for a worker, on the leader and on a follower. It is not fixed. The next
step would be to confirm reads outside the workers that apply.

## Bottleneck 3: followers fell behind without limit

On separate 4-core machines, about 20 of 52 nodes stayed in the deep-L0 state during a bulk load, and ranges with two such replicas had no
leader for over 30 s. A follower acknowledges an entry once it is synced, so nothing slowed the leader, and apply then starved the compactions.

Now a leader holds a full entry while a majority is more than 16 entries behind in apply, and a node may run one compaction per core,
up to 6. **This is unit-tested only.** A single replica with `GOMAXPROCS=4` did not reach that state in 80 s (at most 11 sublevels,
52,000 to 54,000 versions/s with 2 or 6 compactions), because a leader's own apply limits its proposals. A slow minority still falls behind.

## Tried without gain

| Attempt | Result |
|---|---|
| The fast codec for the live column, to speed up the seeks of a delimiter listing | p50 29 against 30 ms with a 16 MiB cache, and the same size on disk |
| A 64 MiB base level alone | Within the noise |

Random deletes ran at 22,000/s with the default block cache and at 100,000/s (at first) with 4 GiB: a quarter of the CPU time went to
zstd for blocks of the live column. Those versions all had one MD5, so their blocks compress better than real ones.
