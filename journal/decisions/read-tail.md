# The slowest listings and restores

## Problem

On [60 + 15 virtual machines](where-the-time-goes.md) at 9,000 agents, main made 272,000 parts/s with a p99 of 143 ms for listings and 116 ms for restores. The gates are 100 ms. The samples of that load of 25 s:

| Seconds | Listings over 100 ms | Restores over 100 ms | What happened |
|---|---|---|---|
| 0 | 68 of 297 | 4 of 225 | 10,800 lookups of new buckets waited 156 ms on average at the leader of the system range |
| 1 to 3 | 77 of 897 | 216 of 3,361 | Probably the waits for the first completion in each prefix, and most of the 2,186 connections that the storage nodes added |
| From 4 | 46 of 6,306 | 300 of 29,677 | 44% of the slowest 1% of all restores were at one gateway, whose machine lost 2.4 of its 4 cores |

Two metadata machines, among them the controller's, lost 1.6 to 1.9 cores in those first seconds.

Round trips in sequence, after the client's own:

| Request | Before | After |
|---|---|---|
| A listing, for each step across ranges | 2: the query, then the leader's term probe, which may first wait for the probe in flight | 1 |
| The same with a completion in the log | The newest commit in its span, then 1 or 2 probes | The rest of the commit that it needs |
| A restore | 3 | 2 |
| Its lookup of a bucket or a volume; a new connection | 2 more each | 1 more; rarely |
| A manifest's GET | 2 | 1 |
| Its If-Match PUT | 4: the check, the copies, the command, its replication | 4. The check is also the lock of contending writers, and this gate holds |

## Method

This kernel has no netem. So a measurement build delayed each internal connection in each direction, in order, by 1 ms plus an exponential 2 ms, and one write in 100 by an exponential 20 ms more. It also logged each call of each read.
7 metadata and 4 to 6 storage nodes shared 3 cores with the driver, on a host with a load average of 100 to 200. Times are at the gateway, in ms. **None of the changes has been measured on separate machines here.**

## The gateway probes the terms

The argument for [term probes](term-probes.md) needs only that every term is read after the read began. So the gateway asks the followers while it queries the leader, and the leader answers at once, with its term.
The leader does that only if its applied state is current for as long as its term is, and if the gateway has named its generation and voters. Otherwise it confirms the read itself, and returns its descriptor.

| Mean; p99 | Flat listing | Delimiter listing | Restore | Manifest GET |
|---|---|---|---|---|
| Before, two runs | 21.8; 59 and 20.4; 48 | 22.2; 63 and 21.4; 60 | 27.7; 66 and 25.6; 63 | 20.7; 44 and 20.0; 43 |
| First form | 18.0; 49 | 18.2; 50 | 23.3; 52 | 15.5; 40 |
| **Kept** | 11.6; 45 | 11.9; 44 | 16.6; 54 | 11.0; 35 |

The p99 gains less than the mean, because one long delay on the remaining round trip decides it. In the first form a gateway sent no probe for a cached descriptor with a learner. Nothing then refreshed that descriptor, which is the likely reason why about half of the reads stayed slow.

| Option | Verdict |
|---|---|
| Several probes in flight at the leader, and a probe during the wait for a commit | Not built. The gateway's probe covers both |
| A provisional answer, so that the shard read overlaps the leader's probe | Not built. It helps only restores |
| Reads at followers | Impossible: only the leader knows which commands have a [stamp](../bugs/listing-overtook-a-stamped-write.md) |
| A probe for every read | A leader's probe serves all waiting reads of its range, and a gateway's only one. So a gateway sends at most 500 a second |

With 128 clients on 2 cores, 4 KiB GETs made 9,600, 11,100 and 17,200 a second with it, and 10,900, 11,800 and 12,100 without. That noise would hide a cost of 10%.

The model check starts such reads in every phase, with current and former descriptors, and delivers each voter's request at a time of its own. In 100 schedules callers confirmed 2,969 reads, and refuted 35 stale answers.

## The start of a load

These three changes were measured together, in loads of 3 s on new clusters with 12 storage nodes.

| Change | Measure | Before | After |
|---|---|---|---|
| A gateway's concurrent lookups of one bucket share a call | Queries of the system and volume ranges | 159; 161; 156 | 96; 97; 97 |
| Those of a read take one round trip | Mean wait of all such queries at the leader | 12.0; 14.5; 10.5 | 7.4; 7.5; 7.6 |
| A small read connects to every member of its volume | p90 of a shard read | 16; 19; 21 | 15; 13; 15 |
| | The driver's listing p99 | 124; 76; 75 | 97; 82; 58 |

The last row is inside the noise. **With 24 storage nodes and 600 agents, which saturated the 3 cores, both runs were worse:** 1,811 and 1,880 parts/s against 2,534 and 3,195. Three later pairs, on a busier host and too slow for any restore, gave 940, 1,148 and 1,195 against 1,222, 732 and 895. So this setup cannot tell what the additional handshakes cost.

Borrowing the connection of another class for a first read was not built. By a count, it only halves the reads that find none of 4 members connected, among 60 nodes.

A listing that had to wait for one completion also waited for every other stamped command in its span, such as a later CreateMultipartUpload. It now waits only for those that can change it, and with a delimiter only for those under a missing prefix.
A test shows that. Its effect on the p99 was not measured alone: in these loads under 10% of the listings wait.

## Leaders on machines that lose processor time

[An exclusion by stolen time](stolen-time.md) had not settled, had made ranges exchange exemptions, and had kept `status` warning. So the signal now only steers the balancing of leaders, and a node reports its peak of two minutes.
The limit is 30% and twice the median. The system range stays, because each move of it restarts the controller and its scan.

Replayed on the kernel counters of four loads of 24 to 75 s on the 15 metadata machines, the rule selects 0, 3, 1 and 2 nodes, and releases none. For its gain, 2 of 7 metadata nodes were stopped for 44% of the time, in pauses of 16 ms on average, and reported 45% or nothing:

| The driver's p99, three alternating pairs | Listing | Restore | Manifest lag |
|---|---|---|---|
| They keep their leaderships | 79; 51; 57 | 67; 48; 51 | 213; 186; 181 |
| **They lose them** | 51; 44; 38 | 43; 50; 38 | 159; 157; 168 |

## One machine

[The listings had become slower](cost-of-version-6.md) than those of 74021cf7. With all nodes on 2 cores, for 12 s:

| Build | Agents | Parts/s | Listing p99 |
|---|---|---|---|
| 74021cf7 | 750 | 14,600; 13,100; 12,300 | 66; 64; 70 |
| main before these changes | 750 | 19,900; 15,800; 13,700 | 89; 114; 98 |
| The same | 400 | 14,000; 16,100; 13,600 | 64; 164; 68 |
| With these changes, traced, and without the profile-guided build | 750 | 15,200; 20,500; 16,900 | 94; 71; 119 |

**It is a wait for a processor, and no new step of a read.** No slow read had waited for admission, and nearly all spent their time in one query. The leader now has its view after 0.2 ms on average, yet that query takes 9 ms at the gateway, and up to 250.
The worst ones come in bursts, several of them during a flush. Delegated parts no longer wait for the metadata nodes, so nothing slows the gateways that take the cores from them.

A Go process polls its sockets late while all its processors are busy. So a measurement build changed GOMAXPROCS every second, in two loads of 58 s, and kept the limits of apply and compactions:

| Processors of a metadata node; a storage node | Thousand requests | Delimiter listing p99 | Flat | Restore |
|---|---|---|---|---|
| 2; 2 | 335; 285 | 129; 104 | 116; 114 | 139; 96 |
| 6; 2 | 311; 264 | 76; 85 | 87; 85 | 96; 96 |
| 6; 4 | 331; 282 | 75; 92 | 76; 91 | 86; 89 |

It is not kept. More threads also win a larger share of shared cores, which separate machines would not give, and more processors [cost 5% of the CPU time](runtime-tuning.md) on 8 cores. `--cores 8` can try it on machines of 4 cores.

## What stands in the way

- **A listing p99 of 40 ms on 8 saturated cores is not reached, and was not measured on 8.** With the time in run queues, fewer round trips do not show there.
- A gateway on a slow machine keeps its clients. One of 60 serves 1.7% of the reads, which is more than a p99 allows. A restore still wakes it three times.
- A listing must wait for a completion that has its stamp. Such a commit does not end the followers' [round](paced-rounds.md) early, which could save up to 8 ms.
- The lookups of new buckets still reach one leader, whose machine may be a slow one.
