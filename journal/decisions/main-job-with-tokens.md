# The main job with the tokens that SDKs send

## Problem

Earlier measurements of the main job sent no request tokens. AWS SDKs send one with every part, and a CRC32. With them ce83044 loses a third of its rate, and misses the listing gate.
The aim was twice its rate on 8 server cores, inside the gates, with a listing p99 under 40 ms.

## Method

`rangestore dev --min-part-size 1KiB` ran on 8 cores of an idle 32-core virtual machine, and an independent driver that checks every answer on 16 others: 3,000 agents, 100 customers, images of about 50
parts of 4 KiB, 20 listings and 100 restores a second. Every run had a new cluster, and the builds alternated. Lists have all runs, in order. No run had a wrong answer or an unexpected error.
Profiles are from `perf` on three cores of a busy machine, with 1,200 agents. One binary varies by 25% there, so only their shares count.

## Result

**The aim is missed.** Over 10 s the rate is 1.45 times that of ce83044, and over 30 s it is 1.19 times. CPU time per part fell to 0.70 and 0.69. The gates now hold, but the listing p99 is 43 to 62 ms.

| 30 s | Parts/s | µs per part | Busy cores | p99, ms: listing | Restore | Catalog lag |
|---|---|---|---|---|---|---|
| ce83044 | 26,667; 24,259; 29,034 | 272; 282; 247 | 7.4; 6.9; 7.3 | 157; 124; 122 | 76; 88; 69 | 351; 355; 320 |
| **With the changes below** | 31,741; 31,657; 38,644 | 200; 187; 176 | 6.4; 6.0; 6.9 | 49; 43; 62 | 53; 58; 62 | 234; 258; 227 |
| That, and larger batches (removed) | 37,671; 30,483; 31,616 | 171; 189; 174 | 6.5; 5.8; 5.6 | 47; 67; 42 | 50; 108; 39 | 213; 331; 241 |

In all six runs of the new build, completed images fell from 1,000 to 1,400 a second to about 500 after 12 to 20 s, and cores were idle. That is the pattern of this disk's limit in
[main-job-doubling.md](main-job-doubling.md), but the device was not measured this time. If so, no saving of CPU time can double a run of 30 s here: four fifths of the bytes are the three copies.
This host was also noisier than that of the 10 s runs: its vCPUs waited 4 to 27 s in a round, against under 1. The second round of the new build took 45 s longer than the others, outside the timed loads; that was not traced.

4 KiB objects with the same headers, on 16 cores with 128 clients, in phases of 1.5 s:

| Operation | ce83044, per second | Now | ce83044, µs | Now |
|---|---|---|---|---|
| PUT | 12,355; 13,301; 13,747 | 17,067; 15,250; 17,565 | 532; 519; 509 | 434; 474; 428 |
| GET | 59,117; 37,941; 47,947 | 58,662; 54,737; 60,747 | 203; 258; 228 | 198; 212; 192 |
| HEAD | 53,633; 45,495; 63,407 | 63,535; 62,821; 52,739 | 182; 194; 162 | 163; 168; 188 |
| DELETE | 10,651; 12,571; 15,332 | 20,885; 13,832; 14,039 | 397; 377; 318 | 414; 409; 390 |

PUT gained 1.28 times. GET and HEAD overlap. A DELETE may cost more CPU time than before. In one profile the filters were under 1.2% of it, and the seek in `recordDeletedDate` 5%; ce83044 was not profiled. Lock extensions have only been profiled.

## Each change's own gain

| Change | Own gain | Record |
|---|---|---|
| Token packs | Apply: 35 to 14% of the samples | [token-of-a-part.md](token-of-a-part.md) |
| A listing passes the writes that cannot change it | Not measured alone | [listing-overtook-a-stamped-write.md](../bugs/listing-overtook-a-stamped-write.md) |
| Token digests without a clone and with pooled state | 2.8 to 1.3% of the samples | |
| Filters for absent heads and tokens | Apply of the other commands: 4.5 to 3.6%; far more for small PUTs | [record-filters.md](record-filters.md) |
| A renewed profile for the build | Not measured alone: pairs on the busy machine gave 172; 235; 176 µs against 228; 191; 199, unordered | |
| Signed header names are split once | `BenchmarkAuthenticateUploadPart`: 2.84; 2.83; 2.88 µs to 1.84; 2.05; 2.83 | |

The token digests allocated more in the released binary than in tests. In a profile-guided build `sha256.Sum256` no longer inlines its constructor, so its state, input and result escape.
A test with `AllocsPerRun` cannot see that, because tests are built without the profile.

## What did not help

Runs of 10 s, with the first four changes above and a renewed profile. ce83044 made 28,750; 30,912; 34,494 parts/s in this series, at 260; 239; 218 µs, with listing p99s of 220; 111; 105 ms.

| Variant | Parts/s | µs per part | Listing p99, ms | Verdict |
|---|---|---|---|---|
| None | 44,439; 46,784; 44,832 | 168; 159; 167 | 55; 49; 56 | |
| A gateway's batch starts with as many writes as are being stored, or after 12 ms | 46,137; 46,674; 47,079 | 161; 159; 159 | 37; 43; 42 | Built for saturated gateways only, in "Form larger batches on a gateway without idle processors". The 30 s runs did not confirm it, so it was removed |
| Metadata rounds of 4 log writes, up to 14 ms | 44,427; 47,192; 46,305 | 165; 156; 160 | 67; 43; 45 | Inside the noise, and adds latency |
| No compression in level 0, and no entropy coding in the archive | 44,733; 44,961; 48,962 | 165; 166; 152 | 48; 53; 35 | Inside the noise, and writes more |
| Memtables of 16 MiB, for shorter skip lists | 41,749; 43,401; 43,342 | 179; 173; 174 | 59; 59; 44 | Slower |
| 2 cores per node instead of 4 | 42,330; 42,398; 43,215 | 170; 169; 166 | 57; 70; 68 | Slower |

I expected the restructuring since ce83044, with date traces and version tags, to have slowed the job without tokens. Two pairs of clusters that shared their cores showed 197 and 194 µs against 201 and 189 for
ce83044, which excludes only a large regression.

## What remains

The profile is flat. No function outside the kernel has more than 2.5% of the samples but `memmove`, whose largest caller has 0.7%.

| Share | Work |
|---|---|
| 13% | Client sockets and HTTP: two reads and a write for each request |
| 10% | Signature, grants, routing, token, response headers |
| 13% | The gateway's write path, of which MD5, AES and CRC are 3 |
| 15% | Internal sockets, TLS and dispatch |
| 9% | Member files |
| 13% | Apply, of which new parts are 3.3 and memtable inserts 3.1 |
| 10% | Raft and its log |
| 7% | WAL, flushes and the archive, which compresses each entry for a tail and again for a log |
| 3% | Queries and precondition checks on the metadata nodes |
| 7% | Scheduler and monitor thread |

Three quarters are user code that runs with cold caches: a connection wakes twice in 55 ms, and seven processes share 8 cores. Verifying a signature takes 2 µs in a benchmark and 5.5 here.
Twice the rate needs another quarter of the CPU time. These were considered, and each is worth about 1%: no read that ends in `EAGAIN`, logs that reuse the frames of tails, token packs without
write IDs, one cipher key for a batch, and followers that apply several entries at once. Only removing the commit from the path of a part can give more: that bounds the gain at the 30% of the three metadata rows.

## Without the disk

Three alternating runs of 30 s on tmpfs, with all of this release: 41,951; 48,121; 51,292 parts/s at 186; 163; 153 µs, with listing p99s of 55; 61; 59 ms.
ce83044 made 25,559; 35,932; 36,560 at 308; 218; 215 µs, with 111; 160; 223 ms. The medians give 1.34. The cores stay busy there, but the per-second counts
of both builds still fall by a third to a half over the run, so the disk is not the only cause of the decline. [main-job-over-time.md](main-job-over-time.md) has the causes.
