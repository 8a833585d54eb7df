# What a delegated part costs the metadata nodes

## Problem

With [delegation](upload-delegation.md), 98% of the parts have no command of their own. Three metadata nodes still used a third of all CPU time in the main job: 33 to 36 µs per part, of 108 to 114.
On 60 + 15 machines each wrote 77 MB/s, and a quarter of its profile was flushes, compactions and their files.

## Where it went

One `perf` profile of b5cc108c, seconds 10 to 34, 4 shared cores, parts of 1 KiB. An image has 38 parts and 0.4 manifests. The floors are estimates.

| Work | Share | µs per part, three replicas | Floor |
|---|---|---|---|
| Apply without the memtable. Of that: delegated parts 5.6%, Complete 4.8, decoding 2.9, manifests 2.7, the scan of a new key's tokens 1.7 | 24% | 8.6 | 2: decode and copy once |
| Raft and RPC, with their system calls | about 24% | 8.6 | 3: one batch for each peer and round |
| Flushes, compactions and table files | 12% | 4.3 | 1: one write of 55 bytes |
| Memtable inserts: 18 records per image, 2.4 µs each, in cache misses | 9% | 3.2 | 1: six records |
| Scheduler and monitor thread | 9% | 3.2 | |
| Listings, restores, and the reads of manifests | 8% | 2.8 | |
| WAL and the Raft log's batches | 7% | 2.5 | 1 |
| Archive | 4.5% | 1.6 | 1 |

No function has over 7%. Allocation, which is inside these rows, is 7%, and marking 0.8%. The version gate is 1.3%.

A measurement build counted the bytes per part that one replica wrote. The first column is from a run of 35 s, and the others from runs of 90 s with 3 million parts.

| | b5cc108c | Past the part log | And tokens that refer to their parts |
|---|---|---|---|
| Memtable: Raft log | 98 | 92 | 92 |
| Part log | 82 | 6 | 9 |
| Packs of parts | 64 | 64 | 62 |
| Tokens | 94 | 92 | 52 |
| **WAL, with all other records** | **360** | **276** | **239** |
| Tables: tokens | | 163; 158 | 66 |
| **Tables: all** | | **330; 313** | **195** |

## Changes

| Change | Own gain |
|---|---|
| "Write the parts of a delegation straight to their packs" | The second column, and most of the log's 220 of 1,260 allocated bytes per part and replica. Its CPU time alone was inside the noise |
| "Let a packed token refer to its stored part" | The third column. Compactions fell from 6.1 to 4.3% of the profile, and reads of blocks from 4.5 to 2.9% |
| "Compress log entries and tokens with the fast codec in every level" | Zstandard in Pebble fell from 1.2 to 0.6% |
| "Size and reuse the buffers of a metadata node's largest copies" | About 10% of the allocated bytes. No CPU time that we could measure |
| "Start a second compaction later on a node with few processors" | The tail; see below |

**Past the log.** The [part log](part-log.md) collects parts that arrive one by one. A delegation's arrive together, and a completion even logged them and wrote them out in one entry.
A list of under 32 parts still enters the log, because each direct write rewrites a pack. That limit is an estimate.

**Tokens.** [An entry repeated its part record](token-of-a-part.md#token-packs), so that it needed no rule. Now it is empty while the pack of parts has the record. Two functions change such a pack, and both first copy the records into the
tokens. `TestTokensOutliveTheirStoredParts` and `TestPackedTokensEqualOrdinaryRecords` fail without either call. Reclaiming an upload costs one more scan, and a retried part one more lookup. Neither was timed.

The first four changes together, on an otherwise idle host: 8 cores, 30 s, tmpfs, without PGO, alternating. The first run of b5cc108c was the host's first, and touched new memory.

| | b5cc108c | With them |
|---|---|---|
| Metadata nodes, µs per part | 44.7; 33.2; 34.5 | 34.0; 31.5; 32.6 |
| All nodes | 140; 111; 114 | 119; 110; 112 |
| Bytes per part that a metadata node writes to files and with `writev` | 921; 880; 905 | 697; 748; 740 |
| 4 KiB PUT, µs | 443; 350; 358 | 347; 334; 344 |
| 4 KiB GET | 188; 196; 191 | 176; 179; 188 |
| DELETE | 426; 348; 337 | 363; 318; 334 |
| Manifest wins/s | 344; 372; 372 | 367; 338; 357 |
| Complete of 10,000 parts, median of three, ms | 10.7; 6.9; 7.6 | 10.7; 7.6; 6.8 |

So the metadata nodes gain 5%, which is under 2% of all CPU time, and write 18% less. The gain in bytes should grow with the age of the cluster, because tokens are compacted for two hours.

## One compaction at a time

A second compaction began at 2 sublevels, and L0 is compacted from 4. So each burst was three compactions, one per column, beside a flush. Now a node with 4 processors starts one more for each 6 sublevels or 1 GiB of debt. From 16 processors nothing changes.

Three metadata nodes with 4 processors on 3 cores each, 3,000 agents, 40 s, parts of 64 bytes. Each applied 120,000 parts a second, about as on 60 + 15 machines. Runs alternated.

| | Before | After |
|---|---|---|
| Parts/s | 118,100; 125,000; 123,800 | 122,200; 122,500; 125,900 |
| Listing p99, ms | 36; 29; 26 | 24; 22; 21 |
| Restore p99 | 28; 24; 22 | 20; 20; 18 |
| Catalog lag p99 | 203; 182; 186 | 133; 135; 130 |
| Complete p99 | 126; 126; 114 | 102; 101; 105 |

The cost is a deeper L0 when writes are at their limit. One replica loaded 7.5 million versions beside one with the former values, on the same 6 cores, twice. It had 7.4 and 7.0 sublevels on average against 5.4 and 5.3, and
used 183 and 177 CPU-seconds against 197 and 199. Reads during such a load, and nodes with 5 to 15 processors, were not measured.

## What the bug fixes cost

2c684eed and b5cc108c, 111 commits later, ran at the same time on the same 4 cores, five times for 25 s. Cells are the change in µs per part.

| Metadata nodes | Storage nodes |
|---|---|
| +1.1%; -2.4%; +0.3%; +3.1%; +1.3% | +0.7%; -4.4%; -1.6%; +4.7%; +0.8% |

That is nothing that the method resolves.

## Wrong guesses, and what stands in the way

- We expected the part log to be a large share of the CPU time, as it was of the bytes. **The cost is per image and per entry:** about 450 µs for each image and replica, spread over 2.8 commands, 18 records and their messages.
- Dividing the metadata nodes' time by that of the storage nodes in the same run still varied by 3%. Only clusters that run at the same time, or an idle host, resolved less.
- **The [filter](record-filters.md) of the token column ends within a minute or two,** when the column outgrows its bound. From then on each CreateMultipartUpload scans for its key's tokens in every level, for about 26 µs per replica: 3.4 to 4.5% of the profile
  of a 90 s run, against 1.7% early. Pebble's filters would serve that scan only with another comparer, which is another format. Not built.
- A denser token pack that still repeats the MD5 and the checksum would have saved about a third as many table bytes as the reference. Not built.
- An archive log reads its entries again, mostly from tables, to find the frames that it reuses: 1.3%. Matching them by position was [rejected before](main-job-over-time.md).
- In the runs on 3 cores a part cost the metadata nodes 54 µs, and a Create took 22 ms on loopback. That host gave no profile, so the cause is unknown. Smaller batches and a deeper tree are the suspects.
- After these changes `TestFormatFixture/format_6` failed once, 28 s into writing its fixture, on a host with a load average near 200. Its output was not kept, and 36 further runs passed. It has [a probable cause](../bugs/fixture-test-counted-a-second-write-attempt.md).
