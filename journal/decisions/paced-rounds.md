# Pacing the metadata nodes by queueing delay

## Problem

On [60 + 15 virtual machines](where-the-time-goes.md), a metadata machine sent 11,000 packets a second at 51,000 parts/s, and as many at 157,000. A range starts an entry whenever it can, so messages and syncs fill the
processors at any load. A heartbeat's round trip rose from 2 or 3 ms to 9 to 14 ms, and every commit and read paid that several times.

[Rounds](command-path.md) existed, but hardly began. They needed 16 bulk commands per log write and a scheduling delay of 1.75 ms. The fast machines, which sent the most, had neither: their messages waited in the
kernel, in the tunnel and at the slow peers. With [delegated uploads](upload-delegation.md) most commands are not bulk work either.

## The signal

| Signal | Verdict |
|---|---|
| The node's scheduling delay | It misses every queue outside the process. |
| The round trip | A distant but idle cluster would be paced. |
| The commit latency | Rounds raise it, so they would prolong themselves. Not built. |
| **The heartbeats' round trip above its minimum, median of the peers** | Chosen. It includes the scheduling delay of both ends, so it replaces the old rule and its measurement of log writes. Rounds lower it, so they limit themselves. |

## Method

Loads of one build differed by 30% on these machines, and our first twelve loads, one per variant, settled nothing. So a measurement build switched all nodes every 3 s within one load of 100 s, and we dropped each turn's first second.
That gave each variant four turns. The load was the main job with delegation, 9,000 agents and parts of 1 KiB, at 276,000 to 295,000 parts/s in every variant. Times are means in ms at the leader, and for listings at the gateway.

| Variant | Command | Its turns | Confirming a read | Listing | Listings over 50 ms | Raft batches; syncs per node and second | Cores per node |
|---|---|---|---|---|---|---|---|
| No rounds, and none of the changes below | 46.2 | 28, 54, 22, 73 | 9.0 | 26.5 | 8.9% | 2,450; 525 | 1.75 |
| **All changes** | 28.6 | 26, 35, 25, 27 | 6.7 | 19.1 | 5.0% | 1,540; 185 | 1.61 |
| Without the shared batch | 33.0 | 27, 34, 39, 33 | 6.8 | 19.9 | 6.2% | 1,550; 172 | 1.58 |
| Without delayed acknowledgments | 26.4 | 19, 28, 30, 29 | 6.1 | 17.4 | 4.4% | 1,610; 199 | 1.62 |
| Without the followers' permit | 30.0 | 27, 29, 38, 25 | 7.1 | 19.7 | 5.3% | 1,500; 179 | 1.63 |
| Without deferred apply | 32.5 | 29, 30, 45, 23 | 7.2 | 22.4 | 7.2% | 1,570; 194 | 1.64 |
| Rounds twice as long, and 32 entries in flight | 37.4 | 31, 46, 36, 36 | 8.0 | 22.9 | 9.6% | 1,050; 107 | 1.73 |
| One compaction at a time, and shard reads hedged after 15 ms | 23.6 | 20, 23, 27, 25 | 6.3 | 17.3 | 3.6% | 1,660; 203 | 1.62 |

**Rounds remove the bad turns, and leave the good ones as they are. They do not raise the rate,** which the storage nodes set. The first row is also without the old rounds, which averaged 1 to 3 ms in earlier loads.
The kept combination, which lacks three of the changes at once, was not a variant.

| Change | Verdict |
|---|---|
| Rounds by queueing delay | Kept |
| "Let the followers of a paced node apply several entries at once" | Kept, on weak evidence: without it listings were slower than in all five like variants with it. [An earlier attempt](commit-latency.md) had saved about 5% of the CPU time. |
| "Send a round's acknowledgments and entries in one batch" | Removed. We expected a third fewer batches, and got none. Probably the sender already runs late enough to collect both. |
| "Acknowledge only every second one-way message" | Removed. Linux answers each small one-way segment with a packet. `TCP_QUICKACK` can halve that and no more; on one host it cut 0.78 to 0.58 per message. No latency changed. |
| "Give followers of a paced node a quarter of its processors" | Removed. It raised the largest apply lag of a node from about 9 to between 12 and 32 entries. |
| A hedge after 15 instead of 40 ms | Not kept: a small read took 7.7 ms with it, and 7.2 to 8.4 without. |
| One compaction at a time | The best row, but a turn of 3 s only postpones the work. It needs whole loads, with the depth of L0 as its cost. |
| Two processors per process, in a load of its own | 130,000 against 160,000 parts/s |

On one machine, with all changes, in three alternating pairs. None of these differs:

| Work | Before | After |
|---|---|---|
| Main job on 8 cores, 15 s, parts/s | 38,400; 40,500; 40,600 | 40,000; 41,600; 38,900 |
| Its listing p99, ms | 60; 50; 52 | 66; 53; 56 |
| 4 KiB PUT/s, 128 clients | 16,800; 15,100; 14,700 | 14,500; 15,500; 14,500 |
| DELETE/s | 20,700; 12,500; 12,300 | 13,800; 20,700; 12,300 |
| PUT/s of 64 KiB, one client | 310; 307; 271 | 287; 312; 269 |
| Manifest wins/s | 226; 241; 226 | 225; 252; 233 |

## What stands in the way

**The gates are still missed on these machines.** In that load the median driver had 123 ms for listings and 118 ms for restores, and the worst 155 and 161.

- A read is three or four round trips, each about 10 ms on average, between machines that lose up to half of their processor time to their hosts. With 30 agents, while members were being moved, the worst listing p99 was 254 ms.
- The slowest listings of a second were often at the same few gateways, on such machines. [Excluding such machines](stolen-time.md), which these loads did, moved leaderships and volumes but not their clients, and was removed.
- A leader's commands took 23 ms in the seconds in which its process used about one core, and 46 to 53 ms above two. Compactions are the likely cause of those bursts. A garbage collection, which
  half of all seconds had, added 4 to 5 ms; a node allocated 235 MB a second.
- A flat listing waits for the completions in its prefix. That is at most one listing in ten, for 19 ms on average.
- A restore took 24 ms at the gateway, of which 7.5 were its shard read. About 1% of the restores had to look up their volume, and up to a fifth to open a connection.
- In the first 2 s of a load, 10,000 bucket lookups reach one leader. The p99 of a short load is mostly that start.

Not built: a gateway that probes the followers' terms while it queries the leader, which would save every read one round trip; a term probe during the wait for stamped commands; and Raft messages of both directions on one
connection, which would need no pure acknowledgments.
