# Where the time goes in the main job on 60 + 15 machines

## Question

On one machine, 75 nodes compete for the same cores and disk, and a message costs no round trip. So a run there cannot tell what a full-size cluster waits for.
With the smallest cluster that has the user's shape, 60 storage and 15 metadata machines: how far is the main job from the hardware's limit, which machines are busy, and where does a part wait?

## Method

Every machine is a virtual one with 4 cores, on hosts that others share. 15 more run the load: 9,000 agents in 105 buckets, with 4 KiB parts, SDK headers, and listings and restores beside them. All settings are the
defaults, except `--min-part-size 1KiB`. Packets pass a user-space tunnel on the machines' own cores, so they cost more than on a real network. Each cluster is new, and has a warm-up load of 4 or 5 s. Four sets of machines were used, and figures compare only within a set.

Each machine reads its kernel's counters every second. The gateways' `short_write_seconds_total` gives the stages of a part. The fixed job gives each driver 900 MB of images, and ends the images that still run after 75 s.

## First table: b033db36, on the first set of machines

| Question | Measurement |
|---|---|
| **Duration** | 3.0 million parts (extrapolated from 12 of 15 drivers; three were ended before their reports). **The job had not finished at 75 s.** At full load: 109,000 parts/s |
| **Limit** | An agent sends one part at a time, and a durable part needs two round trips of at least 2 ms and a sync of 1 ms. 9,000 agents then allow 1.8 million parts/s, or 2 s for the bulk. An image of 10,000 parts needs **50 s** by itself. The CPU floor, 53 µs on 300 cores, would allow 0.5 s |
| Creating buckets: half, 90%, last driver | 0.2; 0.3; 0.3 s |
| Uploading: half, 90%, last agent | About 20 s; 28 s; over 75 s. **The long tail is over 47 s.** Every driver had such an agent, so none finished early |
| Reading back: half, 90%, last driver | 3.6; 5.3; 7.5 s, and over 9 s for the three |
| A part: median; slowest 1% | 51; 221 ms. A listing 14; 113 ms. A restore 18; 118 ms. A manifest's lag 128; 482 ms (the median driver's figures) |
| A part's mean at full load | **61 ms: commit 43, storing its copies 17, waiting for a batch 1.5** |
| Storage machines, cores of 4 | Computing 0.36; system calls 0.29; tunnel and kernel 0.99; waiting for the disk 0.33; taken by the host 0.54; **idle 1.5** |
| Metadata machines, cores of 4 | Computing 0.85; system calls 0.44; tunnel and kernel 1.30; waiting for the disk 0.17; taken by the host 0.15; **idle 1.1** |
| Sending | Storage 7,000 packets and 32 MB a second; metadata 12,000 packets and 12 MB. A packet costs about 100 µs of tunnel and kernel |
| On disk | Storage disks are busy 62% of the time, with 37 MB/s. Metadata disks 47%, with 55 MB/s |
| Why the last were last | More work, in sequence: the longest images, at 20 ms a part even on an idle cluster. No fault. Some machines are slow: a tenth of the storage machines lose over 2 cores to their host |

Machine rows are medians over seconds 4 to 20. **The machines mostly wait, and the commit is 70% of the wait.** Both the bulk and the tail are a count of parts times one part's latency, so one change serves both:
take the commit off a part's path. Loads of 15 to 20 s confirm that latency is the limit:

| Build | Agents | Parts/s | Worst driver's gates, ms | Packets/s per metadata machine |
|---|---|---|---|---|
| ce83044 | 9,000 | 85,600; 86,500 | 564 / 352 / 1,414; 658 / 330 / 1,600 | 8,800; 9,800 |
| b033db36 | 9,000 | 111,500; 97,800 from 14 drivers | 215 / 235 / 708; 402 / 295 / 959 | 11,400; 11,900 |
| b033db36 | 3,000 | 51,400 | 252 / 417 / 533 | 11,300 |
| b033db36 | 18,000 | 157,300 | 362 / 369 / 1,021 | 11,100 |
| b033db36 | 30 | 1,100 from 14 drivers | 254 / 113 / 213 | 3,000 |

No run had a wrong answer or an error, and **none held the gates, not even with 30 agents** (while members were being moved).

- I expected packets to follow the load. They do not: a sender starts a new batch whenever it is free, so a third of the load sends as many. A Raft heartbeat's round trip takes 9 to 12 ms.
- Two metadata machines synced in 13 and 23 ms, and others in 1 to 2. A wide quorum waits for 4 of 5 replicas, so a range with both is slow.

## The measured limit

The computed limit assumes that packets are free, and on these machines they are not. So a bare program of 60 lines ran on the same machines with the same 9,000 connections: it takes 4.9 KB, writes batches to 4 synced copies, and answers.
It has no HTTP, cryptography or metadata, and keeps its peers however slow they are. It reached **324,000 parts/s on the third set of machines and 490,000 on the fourth**. Without any disk or copy, the second set reached 498,000. Each is one run of 5 s.

## Second table: a6f1b3c3, with [upload delegation](upload-delegation.md) and [paced rounds](paced-rounds.md)

The same fixed job, run to its end on the fourth set, which was faster than the first: ce83044 made 119,000 parts/s there instead of 86,000. By a fault of the script, one metadata and one storage machine did not start, and there was no warm-up.

| Question | Measurement |
|---|---|
| **Duration** | 3.29 million parts in **125 s**; 90% of the bytes after 27 s, and half after 8 s |
| **Limit** | **50 s** for an image of 10,000 parts, as above. The bulk would need 6.7 s at the bare program's rate |
| Creating buckets: half, 90%, last driver | 0.2; 0.4; 0.4 s |
| Uploading: half, 90%, last agent | 8 s; 14 s; 125 s. **The long tail is 111 s** |
| Uploading: half, 90%, last driver | 82 s; 110 s; 125 s |
| Reading back: half, 90%, last driver | 0.4; 2.1; 2.3 s, for 3 images each instead of 30 |
| A part: median; slowest 1% | 20; 68 ms. A listing 7; 51 ms. A restore 10; 59 ms. A manifest's lag: slowest 1% 513 ms (the median driver's figures) |
| A part's mean in the gateway | **17 ms: storing its copies 14.4, waiting for a batch 1.4, commit 1.0** |
| Storage machines, cores of 4 | Computing 0.44; system calls 0.34; tunnel and kernel 1.29; waiting for the disk 0.35; taken by the host 0.24; **idle 1.3** |
| Metadata machines, cores of 4 | Computing 0.78; system calls 0.51; tunnel and kernel 0.99; waiting for the disk 0.16; taken by the host 0.12; **idle 1.4** |
| Sending | Storage 7,600 packets and 63 MB a second; metadata 7,400 packets and 12 MB |
| On disk | Storage disks are busy 69% of the time, with 87 MB/s. Metadata disks 38%, with 76 MB/s |
| Why the last were last | More work, in sequence: each driver's longest image took 26 to 124 s. The store cannot spread it, because the agent sends its next part only after an answer. No fault during the job |

Machine rows are medians over seconds 4 to 12.

## Every load at a constant number of agents

Each row is one load, on a new cluster. Rates in parentheses are the gateways' count: the script had ended some drivers before their reports, while they read back long images, so those drivers' answers are unchecked.
The gates are the p99 in ms of listings, restores and manifests, whose limits are 100, 100 and 500. No report had a wrong answer.

| Set | Build | Agents | Load | Parts/s | Median driver's gates | Worst driver's |
|---|---|---|---|---|---|---|
| 2 | ce83044 | 9,000 | 15 s | 99,700 | 160 / 128 / 509 | 219 / 151 / 674 |
| 2 | b033db36 | 9,000 | 15 s | 119,400 | 119 / 136 / 499 | 137 / 166 / 566 |
| 2 | Delegation, first form | 9,000 | 15 s | 158,300 | 233 / 155 / 677 | 389 / 210 / 976 |
| 3 | ce83044 | 9,000 | 20 s | 90,000 | 185 / 134 / 456 | 430 / 353 / 944 |
| 3 | c9b76a30, before delegation | 9,000 | 20 s | 115,200 | 112 / 131 / 362 | 145 / 178 / 459 |
| 3 | 7060d8a4, with it | 9,000 | 20 s | (213,600) | 100 / 121 / 401 | 229 / 172 / 568 |
| 4 | ce83044 | 9,000 | 20 s | 118,800 | 173 / 102 / 421 | 348 / 161 / 841 |
| 4 | a6f1b3c3 without delegation | 9,000 | 20 s | 143,800 | 206 / 107 / 623 | 2,070 / 344 / 3,487 |
| 4 | **a6f1b3c3** | 9,000 | 20 s | **304,400** | 226 / 179 / 1,028 | 646 / 435 / 1,555 |
| 4 | ce83044 | 3,000 | 20 s | 74,900 | 59 / 64 / 210 | 109 / 73 / 282 |
| 4 | a6f1b3c3 without delegation | 3,000 | 30 s | 84,700 | 52 / 58 / 156 | 76 / 81 / 263 |
| 4 | **a6f1b3c3** | 3,000 | 30 s | **(158,800)** | 59 / 72 / 227 | 155 / 139 / 439 |
| 4 | a6f1b3c3 without delegation | 1,200 | 40 s | 44,900 | 42 / 50 / 183 | 443 / 89 / 212 |
| 4 | a6f1b3c3 | 1,200 | 40 s | (97,400) | 37 / 46 / 189 | 166 / 167 / 522 |

Fourteen further loads on the second and third sets tried switches. Those of the metadata tier are in [paced-rounds.md](paced-rounds.md) and [stolen-time.md](stolen-time.md). At the gateways, batches as large as all running ones gave 152,000 instead of 158,000 parts/s,
and half as large 168,000 instead of 160,000: both inside the noise. Two processors on every node gave 130,000. A latency tolerance of 100% gave 215,000, which showed that changing volumes made parts miss their delegation.
One more series was lost, because its start time had passed before the machines had their files.

## At the limits

Both loads used a6f1b3c3, 9,000 agents and parts of 1 KiB.

| Case | Result |
|---|---|
| A metadata and a storage machine lose power at 350,000 parts/s | The drivers' bytes per second fell to 93% for a second, and averaged 92% afterward. The slowest request took 1.14 s. The dead gateway's 132 connections failed, and nothing else. 11 of 15 drivers reported, with no wrong answer |
| 200 s, on 59 + 14 machines, until the disks were 78% full | 314,300 parts/s, with no wrong answer. Gates: 206 / 118 / 1,014 for the median driver; the slowest request took 1.9 s. 27 leaders or replicas moved in the first 40 s, and 2 afterward |

In the long load the rate fell by a fifth after 70 s, and by a third at the end. The choice by latency fills fast nodes first, and the disks have only 8 GB. Once one is half full, members move, one small chunk per request: 20 GB in all. That is the likely cause, but was not isolated. Four disks still became full.

## What we concluded from those loads

- **The rate is 62 to 66% of the bare program's on the same machines.** A part now waits almost only for its copies: a round trip through loaded tunnels, and the slowest of four syncs.
- **The gates fail at 9,000 agents, for every build.** With delegation the metadata tier still has twice the Creates and Completes, whose p99 is over 500 ms, and it writes 126 MB/s per machine in the long load. Compactions are the suspect; that is not traced.
- With 3,000 agents the median driver holds the gates at 2.1 times the rate of ce83044, but the worst does not. A driver has only a few hundred listings, so one stall of its host decides its p99. The drivers' samples should be pooled.
- So delegation's gain of 1.9 to 2.1 times is inside the gates only by the median driver, and only up to 3,000 agents.

## Next questions for the machines

1. With the samples of all drivers pooled, does delegation win by 1.3 times inside the gates? It stays only if it does.
2. Do compactions cause the slow Creates and Completes? A measurement build runs without any, and with one at a time.
3. On the final code, alternating with ce83044: the rate inside the gates, five minutes of load, and a power loss at the peak.

From here on the gates are the p99 of all 15 drivers' samples together. The driver only gained a histogram in its report. Each load lasts 25 s in a new cluster, after a warm-up of 4 s.

## The fifth set: hosts that were too busy

The median machine lost 0.6 to 1.3 of its 4 cores to its host, and the worst 2.5. The gates failed alike at every load, so we gave the machines back after five loads. The build was 4552c174.

| Variant | Agents | Parts/s | Gates |
|---|---|---|---|
| With delegation | 4,500 | 113,900 | 216 / 180 / 633 |
| Without it | 4,500 | 48,600 | 175 / 152 / 528 |
| With it, and no compactions at all (14 drivers) | 4,500 | 107,100 | 508 / 306 / 1,241 |
| With delegation | 1,500 | 57,600 | 180 / 157 / 555 |
| Without it | 1,500 | 21,200 | 167 / 177 / 454 |

**Compactions were a wrong guess,** at least for short loads: without any, the p99 of a Complete rose from 326 to 793 ms. The load with one compaction at a time was not run.

## Third table: 06727f6c on the sixth set

The loads are in their order. The last column is the mean round trip of Raft heartbeats at the metadata machine where it was longest. No driver reported a wrong answer.
One driver in the 13th load, and two on the fifth set, were still reading back when the next cluster started. In the 17th load two drivers chose the same bucket names, and one did not start, so that rate is of 14.

| Build | Agents | Parts/s | Gates | Worst driver's | Round trip, ms |
|---|---|---|---|---|---|
| 06727f6c | 3,000 | 145,800 | **62 / 73 / 231** | 88 / 140 / 331 | 6 |
| ce83044 | 3,000 | 62,800 | **78 / 69 / 218** | 103 / 127 / 279 | 15 |
| 06727f6c | 9,000 | 273,000 | 235 / 167 / 765 | 427 / 250 / 1,222 | 27 |
| ce83044 | 9,000 | 100,100 | 184 / 115 / 446 | 253 / 156 / 548 | 17 |
| 06727f6c | 3,000 | 138,200 | 133 / 127 / 290 | 497 / 421 / 709 | 43 |
| ce83044 | 3,000 | 61,700 | **83 / 82 / 220** | 107 / 102 / 263 | 12 |
| 06727f6c | 9,000 | 274,200 | 118 / 114 / 341 | 172 / 161 / 514 | 11 |
| ce83044 | 9,000 | 96,100 | 249 / 130 / 662 | 454 / 175 / 882 | 23 |
| 06727f6c | 3,000 | 147,300 | 245 / 198 / 598 | 425 / 379 / 1,052 | 32 |
| ce83044 | 3,000 | 58,700 | 109 / 109 / 354 | 157 / 168 / 529 | 15 |
| 06727f6c | 9,000 | 274,400 | 151 / 165 / 402 | 333 / 347 / 845 | 9 |
| ce83044 | 9,000 | 98,200 | 199 / 138 / 526 | 246 / 218 / 757 | 20 |
| 06727f6c | 4,500 | 187,900 | 428 / 356 / 1,073 | 718 / 521 / 1,652 | 62 |
| Without delegation | 4,500 | 71,300 | 164 / 172 / 510 | 247 / 240 / 672 | 35 |
| ce83044 | 4,500 | 67,700 | 200 / 155 / 489 | 325 / 198 / 720 | 31 |
| 06727f6c | 6,000 | 218,200 | 119 / 94 / 348 | 146 / 112 / 451 | 13 |
| Without delegation | 6,000 | 104,700 | 214 / 134 / 325 | 269 / 189 / 501 | 20 |
| 06727f6c | 4,500 | 200,200 | **69 / 69 / 212** | 97 / 86 / 263 | 10 |

Bold gates hold. Where the time went in the seventh load, at 274,200 parts/s:

| Question | Measurement |
|---|---|
| Limit | The bare program was not run on this set. On the third and fourth, ce83044 made 28% and 24% of its rate, which suggests 350,000 to 410,000 here |
| A part: median; slowest 1% | 27; 94 ms. A Create or Complete 35; 180 ms |
| A part's mean in the gateway | 21 ms: storing its copies 18.0, waiting for a batch 1.7, commit 1.2. With ce83044 it is 82 ms |
| Storage machines, cores of 4 | Computing 0.55; system calls 0.34; tunnel and kernel 1.42; waiting for the disk 0.40; taken by the host 0.09; idle 1.05 |
| Metadata machines, cores of 4 | Computing 1.00; system calls 0.47; tunnel and kernel 0.97; waiting for the disk 0.13; taken by the host 0.10; idle 1.16 |
| Why the slowest were slow | The worst storage machine lost 2.1 cores to its host, and its syncs took 13 ms instead of 2.2. The slowest gateway needed 41 ms a part |

These loads last a fixed time, so they have no phases; the second table has those. Three more loads used parts of 1 KiB:

| Case | Result |
|---|---|
| 4,500 agents for 300 s | 206,100 parts/s; gates 102 / 97 / 461; the slowest request took 1.9 s. The disks ended 58 to 95% full. Moves per minute after the first: 0, 0, 2 and 6 |
| 9,000 agents for 40 s; a metadata and a storage machine lose power at 14 s | 343,900 parts/s; gates 137 / 117 / 477. The slowest answer took 1.07 s. The images per second in the 5 s after it were 90% of the 5 s before, in a series that falls anyway as long images accumulate. 180 requests failed, all on closed connections; 5 of them only after 15 s |
| 9,000 agents for 150 s, under faults | 225,100 parts/s. See below |

The faults were, in order: a power loss of a metadata and of a storage machine; a pause of one of each for 9 s; two metadata and three storage machines cut from the other servers for 12 s, but not from the clients;
three storage machines whose packets to the metadata tier were lost; and a power loss of all 75, after which one of each role stayed down. Power losses dropped unsynced writes.
Images completed again 7 s after the nodes' restart, without a command, and at the earlier rate after about 20 s.
Five clients of the [independent check](promise-check-of-version-5.md) recorded 333,499 operations with 26,380 versions beside that load. **The checker found no violation,** and left no key undecided.

## Does the lower credit limit cost anything?

After those loads, a gateway's credit was [cut from 1,024 to 64 delegations](fair-shares.md). With 9,000 agents a gateway has 150, so the limit may apply. Only the machines can tell, since only there does delegation double the rate.

It costs nothing. On a seventh set, 8aee48b8 with the limit of 64 alternated with 06727f6c, at 9,000 agents. No metadata machine's mean round trip exceeded 12 ms. ce83044 did not run on this set.

| Build | Parts/s | Gates | Worst driver's |
|---|---|---|---|
| 8aee48b8 | 267,100 | 137 / 93 / 395 | 225 / 235 / 597 |
| 06727f6c | 276,200 | **99 / 91 / 355** | 132 / 104 / 404 |
| 8aee48b8 | 274,000 | **97 / 81 / 401** | 138 / 124 / 513 |
| 06727f6c | 271,500 | **91 / 80 / 380** | 124 / 103 / 502 |
| 8aee48b8 | 273,600 | 103 / 91 / 365 | 157 / 107 / 472 |
| 06727f6c | 269,900 | 97 / 106 / 388 | 131 / 131 / 461 |

So with quiet hosts, 9,000 agents are at the edge of the gates: three of six loads held them, and none did at its worst driver.

## The decision on delegation

It stays. On the sixth set its best load inside the gates made 200,200 parts/s. Without it no load held the gates, and the best made 104,700 from 14 drivers; ce83044's best inside them made 62,800.
At equal agent counts it gave 2.3 to 2.7 times the rate in three pairs, and about twice in the fourth. The evidence is thinner than we had planned: only two of its nine short loads there held the gates.

## What stands in the way

- **300,000 parts/s inside the gates is missed.** The best load inside them made 276,200, on the seventh set. On the sixth, the rate at 9,000 agents is 2.8 times that of ce83044, but neither holds the gates. With 3,000 agents it is 2.4 times, inside the gates in one load of three (ce83044: two).
- **The rate is an estimated 67 to 78% of the bare program's.** 85% of a part's time is storing its copies: a round trip through tunnels that take more CPU time than the store itself, and the slowest of four syncs.
- **The gates follow the slowest metadata machine, more than the load.** Of the five loads with up to 4,500 agents, the two whose longest round trip was at most 10 ms held them. The three with 32 to 62 ms failed; in those a metadata machine had lost 1.4 to 2.5 cores to its host.
  Such a machine leads a fifteenth of the ranges, which is more than the 1% that a gate allows. The slow-node detector begins at 50 ms, and [excluding by stolen time](stolen-time.md) did not settle.
  The remedy that remains is a read that does not need the leader's machine, which is a new protocol.
- Without such a machine, the listing p99 from 6,000 agents was 118 to 151 ms on the sixth set, and 91 to 137 ms on the seventh.
