# Latency of small requests: wake-ups, syncs and skip lists

## Problem

At dd97d10 the rows with a fixed number of clients were missed: manifest 1.6 times the peer, 4 KiB PUT 1.8, GET 1.9. They are bound by latency,
and a third to a half of the CPUs are idle. The machine is the one in `main-job.md`.

| Unit cost | µs |
|---|---|
| Round trip between two Go processes: back to back; after 1 ms of idleness | 126; 274 |
| The same with raw system calls (server CPU in parentheses) | 113 (54 instead of 90); 223 (111 instead of 220) |
| From a socket write until the woken thread runs | 65-100 |
| 4 KiB write and sync with 1, 3, 7, 12 streams: append | 629, 458, 849, 1,728 |
| The same over written blocks | 220, 361, 497, 739 |
| One point read in Pebble soon after a start | 10-20 |

A halted vCPU also loses its caches, so a lone request runs several times slower than one in a batch: 170 µs from reading an HTTP request to sending its RPC.

## Changes

Medians of 3 or 4 alternating runs of 2 to 4 s. "Quiet" ran nothing else; "shared" ran builds on other cores. Identical runs differ by 5% and 15%.

| Change | Own gain | Machine | Kept |
|---|---|---|---|
| One large memtable from the start | GET 46,900 to 57,700/s; PUT unchanged | Shared | Yes |
| Lightly loaded gateways share a volume | PUT 19,600 to 21,600/s, with a quarter fewer disk writes. Nothing on the shared machine. | Quiet | Yes |
| 4 to 6 Raft entries in flight instead of 2 | PUT 19,800 to 21,600/s; 4, 8 and 16 are alike. At 8: main job +2%, one-part images +4%. | Quiet | 4 |
| Zeros ahead of the WAL | PUT about +4% | Quiet | Yes |
| Contested reads are confirmed by the winner's commit | Manifest 271 to 286, and 288 to 308 wins/s | Quiet | Yes |
| Jitter in the losers' delay | Manifest 286 to 309 wins/s; p99 153 to 121 ms | Quiet | Yes |
| Raw socket calls | Rates inside the noise; CPU per PUT -5%. In the main job's profile the monitor thread and its hand-offs had been 2% of all samples. | Shared | Yes |
| Failover on a reset connection | With a metadata node killed, restore p99 is 23-38 ms; it had been 134-228 ms on another host | Quiet | Yes |
| Zeros ahead of small batches in volume files (daf724a) | PUT +1%: a shared volume leaves few streams | Quiet | No: it doubles the bytes |
| A probable winner stores its bytes during its check (4ad5405) | Manifest 308 to 297 wins/s, as half of those writes lose; one writer +2% | Quiet | No |
| Own connection for precondition checks | 304 to 306 wins/s | Quiet | No |
| Read heartbeats to one follower; GOGC 30; other inline and linger limits; 4 or 8 cores per node; splits at a lower load | Nothing beyond the noise | Both | No |
| 256 KiB of appends in flight instead of 2 MiB (8ce04bf) | Restores over 100 ms after a paused node resumes: 2 to 30, then none | Shared | **No**, see below |

The memtable was a surprise. Pebble starts at 256 KiB and doubles, and flushes nothing until 32 MiB have accumulated, so a read searched up to eight
skip lists. This gain lasts only for the first 32 MiB after a start. We had expected the most from raw system calls and from overwriting, which gave the least.

**The smaller append window broke the 2 s write gap.** It was meant to pace a follower that catches up, but it also caps a healthy one at 256 KiB per round
trip. The [independent check](final-promise-check.md) put one follower 42 ms away, paused another node, and measured 11 s. The window is 2 MiB again,
with a test, and a resuming node again delays reads for about 0.3 s.

## Profiles of the missed rows

Shares of all samples on the 16 server cores (`perf record`), from builds between 3bc3f8e and aabee9f; the page is from 061925b.

| Row | Profile | What bounds it |
|---|---|---|
| 4 KiB PUT | Idle 38%; socket calls 10%; skip lists 6%; scheduler 5%; disk calls 5%; page faults 4% | Two syncs in series, each behind the one in progress. On the shared machine, with 2 entries in flight, 8.7 ms were 3.5 for the chunk (1.1 per write and sync) and 5.1 for the command (1.1 per WAL sync, 0.35 per apply). I9 forbids overlapping them. |
| Manifest | Median cycle of 3.8 ms on the shared machine: 1.0 until the next PUT arrives, 0.4 check, 1.0 chunk, 1.4 command | 10 hops and two syncs. At 0.12 and 0.58 ms each the limit is 420 wins/s; we reach 72% of that. |
| 8 MiB parts | Idle 45%; socket calls 13%; MD5 11%; AES-GCM 10%; copies 5%; page faults 3% | The rate: the disk. The CPU: half of the peer's would need both a faster AES-GCM than Go's and full MD5 batches, which 4 agents per node do not give. |
| Page among dead entries | Of the listing's own samples, over clean and dead phases: range scan 77%, of which Pebble's step over deleted and overwritten keys 41 points; gateway and XML 23% | A clean page takes 2.2 to 2.8 ms, and these tombstones add about 3 ms. `tombstone-rewrite.md` has the attempts, which bound large counts; none was made for this small one. |
| 32 MiB GET, once cached | Socket calls 31%; file reads 19%; AES-GCM 15%; copies 7%; idle 8% | First the disk, which fills the page cache at 0.75-1 GB/s, then the CPU |

## The listing gate

A 30 s run has 600 listings, so 6 may exceed 100 ms. A copy of the driver logged the slow ones. In 5 runs of 30 s, **every listing above 100 ms began in the first
0.5 s**; of the later ones the slowest took 91 ms. Those runs had 4 to 9 slow listings each, and 2 of the 5 passed.

During that time the driver opens 3,000 to 4,500 connections. Its descriptor table doubles three or four times, each doubling blocks every `socket` call for
about 40 ms, and for 120 ms it completes almost no request. Its slow listings spent 60 to 260 ms before they had a connection. A second process
sent requests to the same gateway meanwhile: its slowest GET took 12 to 24 ms, and its slowest new connection 14 to 53 ms.

| Attempt | Listings above 100 ms in each of 8 starts |
|---|---|
| None | 9, 7, 5, 2, 5, 6, 4, 6 |
| CreateMultipartUpload under admission control | 5, 3, 6, 7, 5, 3, 7, 3 |
| That, and 24 slots per core | 1, 6, 3, 6, 4, 5, 6, 4 |
| That, and 4 slots per core (a crippled server) | 3, 2, 2, 4, 7, 4, 5, 3 |
| Heap touched in advance | 11, 9, 5, 7, 4, 7, 4, 6 |
| No huge pages | 11, 5, 5, 6, 7, 5, 3, 4 |
| Diagnosis only: the driver's descriptor table grown in advance | 0, 2, 4, 2, 5, 2, 6, 0 |

None of the server's changes was kept. The gate is defined on the whole run, so it counts as missed.
