# Scale on separate machines

[docs/reference/scale.md](../../docs/reference/scale.md) has the method and the current figures. This file has the runs, and what each exposed. Before
[Where a part waits](#where-a-part-waits), no run had a wrong answer and all clusters had 3 replicas. Gates are the worst p99 of any driver machine, in ms: listing / restore / catalog lag.

## The main job

Machines had 4 cores. From 84b5e7d on, 52 other machines of unknown placement were loading the large bucket at the same time.

| Storage + metadata | Commit | Agents | Drivers | Parts/s | Gates | Note |
|---|---|---|---|---|---|---|
| 12 + 3 | 2dafde9 | 3,000 | 10 | 56,770 | 85 / 86 / 245 | |
| 12 + 3 | 2dafde9 | 3,000 | 10 | 63,392 | 85 / 75 / 221 | |
| 12 + 3 | a67d97b | 600 | 10 | 22,622 | 45 / 45 / 115 | |
| 12 + 3 | a67d97b | 3,000 | 10 | 64,678 | 74 / 69 / 192 | |
| 12 + 3 | a67d97b | 3,000 | 10 | 62,729 | 83 / **265** / **891** | Cause not found |
| 60 + 15 | 2dafde9 | 2,700 | 9 | 100,973 | 48 / 69 / 162 | Ten concurrent `init` calls; one got `Conflict`, and its driver did not run |
| 60 + 15 | 2dafde9 | 2,700 | 9 | 100,625 | 53 / 73 / 185 | |
| 60 + 15 | 2dafde9 | 12,000 | 10 | 179,088 | **198** / **173** / 464 | Limited by the drivers |
| 60 + 15 | 84b5e7d | 3,000 | 10 | 103,112 | 70 / **106** / 224 | |
| 60 + 15 | 84b5e7d | 15,000 | 30 | 259,636 | **151** / **123** / 422 | |
| 60 + 15 | 84b5e7d | 3,000 | 10 | 104,495 | 69 / 72 / 208 | Two nodes killed; slowest request 1.04 s |
| 60 + 15 | 84b5e7d | 3,000 | 10 | 98,527 | 58 / **143** / 213 | The controller and a storage node killed; slowest request 0.98 s |
| 60 + 15 | df5c589 | 3,000 | 10 | 96,180 | **126** / **135** / 352 | New cluster. One driver ran at half the others' rate |
| 60 + 15 | df5c589 | 3,000 | 10 | 99,479 | **102** / **105** / 310 | The two slowest drivers missed the gates |
| 60 + 15 | df5c589 | 15,000 | 30 | 290,078 | **134** / **105** / 365 | |
| 60 + 15 | df5c589 | 7,500 | 30 | 211,130 | **108** / 77 / 239 | |
| 60 + 15 | df5c589 | 3,000 | 30 | 110,421 | 67 / 83 / 203 | |
| 60 + 15 | df5c589 | 3,000 | 30 | 110,660 | 69 / 69 / 221 | |
| 60 + 15 | df5c589 | 3,000 | 10 | 105,551 | 65 / 65 / 222 | |

**3,000 agents cannot saturate 75 machines.** A part needs four round trips (client, shards, leader, followers) and two syncs. At 3 ms
a round trip, that caps 3,000 agents near 220,000 parts/s, below four times the small cluster's rate. The measured median was 22 to
25 ms with 20% to 30% of the CPU idle. Five times the agents nearly tripled the rate, but raised a node's CPU time by only a quarter to a third,
because batches grow. We had expected a limit in the metadata nodes, and did not reach one.

**Rewrites copied their buffer for every shard.** The first profile had 15% of a storage node's CPU time in `memmove`: beyond 4 MiB, the
staging buffer grew by one record at a time. a67d97b doubles it. Between 84b5e7d and df5c589, which also differ in other ways, a storage
node went from 1.49 to 1.30 cores while the rate rose from 260,000 to 290,000. The change was not measured alone.

Not changed: in a young cluster, disks with 0.2 GB each differ by more than 8%, so members move during the first seconds (6% of the
same profile).

### 8 MiB parts

| Storage + metadata | Agents | MiB/s | Gates | Failed requests |
|---|---|---|---|---|
| 12 + 3 | 600 | 2,135 | 681 / 976 / 1,373 | None |
| 60 + 15 | 3,000 | 4,846 | 5,817 / 7,074 / 3,898 | 58 `RequestTimeout` and 7 client timeouts, against about 24,000 committed parts |

Both at a67d97b. On 60 machines a storage node used 0.67 core and at most 507 MB, and the time of a part ranged from 2 s to a minute.
That points to the tunnels between the machines, but we did not measure their limit. Small requests share those links with the parts.

## Growth and repair

8 storage and 3 metadata machines of 2 cores, with 8 GiB disks filled to 80%, took 4,450 parts/s for 150 s. After 10 s, 4 storage and
2 metadata nodes joined.

| Commit | Moved while the load ran | All disks within 15% after | Gates | Fullest disk |
|---|---|---|---|---|
| a67d97b | 9.9 GB | 181 s, the last 42 s without load | 53 / 59 / 171 | Reached 95% and refused writes; no request failed |
| df5c589 | 18.2 GB | At most 149 s, the last 10 s without load | 47 / 58 / 147 | About 85% |

**A round of moves drained one or two disks.** The planner gave the fullest disk 8 moves before it looked at the next, a round ends with
its last move, and a disk that serves clients sends 48 MiB/s. df5c589 takes one move from each disk in turn. Rounds still wait for their
slowest move.

Decommissioning under the same load (a67d97b) took 47 s for a storage node with 5.2 GB, and about 5 s for a metadata node. No request
failed, but the gates were 115 / 121 / 241.

Repair of a dead node without load (a67d97b): 12.3 GB in 46 s on 12 nodes, and 7.0 GB in 14.5 s on 60. The second node had only 15
members, and one node rebuilds one member, so only 15 of the 59 could write. The first also had 4 KiB shards.

## The large bucket

52 metadata machines of 4 cores, 1,664 ranges, one stream of 500-command batches for each. The load began at 1.6 million versions/s and
took 27 minutes instead of the expected 13.

1. **Replicas are balanced by count, not by bytes.** In a first layout, with a second, empty bucket, nodes held 10 to 79 of the bucket's
   832 ranges, and the fullest would have run out of disk. We started again with more ranges and no second bucket. Not changed: it matters
   only while many ranges are empty.
2. **Ranges lost their leader for over 5 minutes** (84b5e7d), and 19 of the 52 loaders gave up. The loader saturates every node, and a
   range commits with its two fastest replicas, so the slowest machines fell behind on all their 100 replicas. Each replica then applied up
   to 16 MiB before it yielded its worker, so a vote could take minutes. A range with two such replicas could not elect. 66db859 yields after
   64 KiB. Batches that began after it still stalled, the longest for about 2 minutes.
3. **L0 stayed deep on about 20 nodes**, with 1,100 to 2,000 tables against 300 on the others. Apply spent 60% of the CPU time probing them,
   and compaction got 0.45 core. Nothing slowed the writes, and the controller kept sending leadership to those nodes because they had
   the fewest leaders: 3,000 to 4,000 transfers a minute failed. 1566b0a holds bursts of commands while a majority lags, and allows more
   compactions. [The next run](#saturation-with-flow-control) measured it on 16 nodes.
4. **Killing all 52 saturated nodes at once** to change the binary made them take 2 to 46 s to open their stores. Once idle, one took
   0.5 s. Our script left one node down for a minute, which blocked its ranges, as a restart beside a dead replica does at 3 replicas.

The loaders that we sampled never paused as a whole for a second outside that restart, but single keys did, so "writes never pause" was missed. We
drained the two slowest nodes for the last ranges and for the measurements; both were still applying their backlog then.

| Run, in order (66db859, `scaletest nightly`, 15 s) | Parts/s | Gates |
|---|---|---|
| Empty cluster, same machines and ranges | 121,523 | 55 / 60 / 137 |
| Loaded, while `scaletest check` ran | 114,265 | 67 / **101** / 178 |
| Empty | 117,496 | 43 / 59 / 149 |
| Loaded | 124,921 | 37 / 56 / 140 |

These runs are bound by round trips, so they show that latency is unchanged, not that peak capacity is. The empty cluster shared the machines
with the backlog of the two drained nodes. New keys fall in a few ranges, so their blocks are soon cached.

## Saturation with flow control

One run at ef7ba41: 16 metadata machines of 4 cores, 512 ranges, and on each machine a loader with 32 streams of 500-command batches, as
above. All 369,000,000 versions (23 million per node) were acknowledged in 978 s, and no loader gave up. We did not read them back.

| Seconds | Versions per node | Slowest batch so far | Longest pause of a loader so far | Tables on the worst node |
|---|---|---|---|---|
| 65 | 2.5 million | 6.9 s | 0.48 s | 220 |
| 330 | 11 million | 8.0 s | 0.48 s | 787 |
| 495 | 16 million | 10.0 s | 0.48 s | 1,240 |
| 710 | 21 million | **23.7 s** | 0.48 s | 1,698 |
| 978 | 23 million | **23.7 s** | 3.1 s | 388, once idle |

The two loader logs that we kept from the 52-node load first show a long stall at 5.8 and 8.1 million versions per node (190 and 38 s).
Here the first batch above 10 s ended at about 18 million. **Stalls fell from minutes to seconds, but "writes never pause" is still missed.**
The runs also differ in size and in their machines, so they do not isolate the effect of 1566b0a.

- **A slow minority is not throttled.** The three nodes with the most replicas (116 to 118, against about 106) fell behind, and had
  1,400 to 1,700 tables at 710 s. One led almost no range after the first minute. In profiles of two of them, apply had 53% of the CPU time
  and compaction 21% to 30%, against 46% and 36% to 39% on two other nodes. A range with two such replicas presumably waits for them;
  we did not trace a stalled batch.
- **The controller still sent leadership to those nodes**, and about 1,200 transfers a minute failed. A leader reports a follower as
  lagging by its log position, not by its applied index. The planner has since learned to suspend a store that refuses transfers; see
  [range-planning.md](range-planning.md#stores-that-refuse-leadership).
- **Not measured:** a node failure during the backlog. A slow follower then joins the majority, so its ranges should hold bursts until it
  has caught up.

Not changed: the long stalls need 10 minutes of saturation to appear, and no time was left to validate a throttle on L0 depth.

## 1,000 machines

All at 1566b0a, except the 75-node baseline (4788fc5): 23,868 and 23,807 parts/s with 3,000 agents on 60 + 15 one-core machines, gates
545 / 717 / 1,418 and 270 / 433 / 1,225. Rangestore got a third of each core.

**First attempt: 984 nodes, all with one core.** `init` took 28 s, and the cluster was first healthy after 2 minutes. The machines of the
system range were 100% busy, with 0.1 core for Rangestore; the rest went to the kernel and the tunnels, which run at a higher priority.
Heartbeats timed out, and each timeout makes a node try the other seeds, so they all had 1,000 connections. We ran no load.

**Second attempt: three more metadata nodes with 6 cores hold the system range.**

| Agents | Seconds | Parts/s | Gates | Note |
|---|---|---|---|---|
| 3,000 | 15 | 69,665 | 334 / 2,651 / 2,807 | First contact between most pairs of machines, which this network delays by up to seconds |
| 39,000 | 60 | 239,602 | 2,659 / 2,876 / 8,203 | 4 metadata and 16 storage nodes killed after 38 s |

Not changed, for lack of another run at this size:

- **Busy metadata nodes have a connection from most gateways** (up to 831 sockets), so commands arrive one to a packet. Three of 8 sampled
  metadata machines were 100% busy while others were 30% busy. Two of 13 drivers got a third of the others' rate, presumably behind such a node.
  A range splits at 5,000 requests/s, which a saturated one-core node probably never reaches.
- **The controller used 1.14 cores under load**, while being profiled. Its largest item was encoding range lookups: a gateway asks for 32
  ranges after every fourth failure or hedge, so overload elsewhere becomes load on the controller.
- **Volumes grew from 1,239 to 5,733 in 100 s**, because young members are sealed early.

## Cost

848 core-hours, of which about 30 were for the [fault runs](separate-machine-faults.md). Starting the 1,000 machines and copying the files
took 13 minutes and 240 core-hours, before any node ran.

## Where a part waits

60 + 15 machines of 4 cores, 5 replicas, 15 drivers. With 3,000 agents a part took 37 ms against 17 on an idle cluster, and saving CPU time did not
change that. A temporary build kept a histogram for each hop, and read its constants from a file, so that a cluster could try one setting every 13 s.
The hosts took 0 to 48% of a machine's CPU time, and which machines they hit changed within half a minute. Rates therefore differ by more
than most settings do, and the hop times are the better evidence.

| Mean, ms | 60 agents | 3,000, batch prototype | 3,000, with the changes below |
|---|---|---|---|
| Admission and the gateway's batch queue | 0.4 | 0.9 | 0.6 |
| One member's write, as the gateway sees it | 4.5 | 8.9 | About 6.5 |
| All 4 members | 7.7 | 17.9 | 8.6 to 9.4 |
| Round trip to the leader | 2.8 | 5.5 | About 5 |
| Queue at the leader | 0.1 | 3.3 | 1.9 to 3.0 |
| Replication | 3.3 | 8.5 | 7.5 to 8.9 |
| Apply | 0.1 | 0.6 | 0.4 |

Half of the added time was the wait for the slowest of four unequal machines. Most of the rest is the network: a round trip doubles under load, because
each machine's tunnel competes with the node for its cores. Four round trips of 4.5 ms and two syncs with their queues leave a floor near 24 ms, or 125,000
parts/s. We reach about 30 ms.

| Change | Own effect | Kept |
|---|---|---|
| Choose the volume by its slowest member's latency, among the whole pool | Store 14.2 to 9.9 ms; 86,300 to 91,400 parts/s, as the commit then took 2 ms more | Yes |
| The same with a tolerance of 10% and 0.3 ms | 9.4 ms | No: it would give up local copies for noise |
| Gateways cache the offered records; small reads prefer a used connection and a fast disk | Restore p50 from 35 to 20 ms, on different machines | Yes |
| No rebalancing while a young cluster fills | It made up to 340 shard copies per second and node, and the choice by latency skews the fill further. Store 11.3 ms with it, 8.5 without, in different runs | Yes |
| Zeros ahead of the WAL | Log sync 2.3 to 1.1 ms; commit 21.8 to 18.3 ms, two runs each | Yes |
| 8 entries in flight instead of 4 | Queue 3.0 to 2.1 ms, three runs each; no change on one machine | Yes |
| No batch delay, rounds or lingering | 61,900 against 67,300 parts/s: twice the Raft packets | No |
| Rounds of 1, 2, 3 or 8 ms | Inside the noise | No |
| `GOMAXPROCS` of 8 or 12 on 4 cores | +6% twice and -9% once | No |
| One apply permit | Queue 6.5 to 8.2 ms | No |

Wrong guesses:

- **The admission limit.** Its mean wait was 0.0 ms in every run, up to 15,000 agents.
- **Lost packets and TCP's minimum timeout of 200 ms**, for the slowest requests of 250 to 300 ms. The kernels counted no timeout in four runs, and nearly every loss probe was
  spurious. We did not trace single requests. Redirects took up to 290 ms while [leaders moved](range-planning.md#settling), and one sync stalled for 1.1 s.
  A settled cluster had none over 250 ms among 44 million, and 0.07% over 100 ms. Its histogram has no bound at 200 ms.
- **A disk under an eighth of the mean fill is new.** Slow disks now get that little, and restarted the rebalancing. The planner counts disks instead.

| Alternating runs, 3,000 agents | 1a5c041: parts/s | Gates | New: parts/s | Gates | Ratio |
|---|---|---|---|---|---|
| 30 s | 97,700 (a) | 71 / **110** / 375 | 97,500 | 97 / 89 / 262 | 1.00 |
| 15 s | 67,200 | **134** / **155** / 436 | 98,100 (b) | **101** / 74 / 264 | 1.46 |
| 15 s | 81,300 (b) | | 104,900 (b) | 98 / 87 / 252 | 1.29 |
| 30 s | 95,800 | 72 / 95 / 245 | 111,400 | 79 / 60 / 198 | 1.16 |
| 30 s | 84,700 | 84 / **114** / 299 | 94,000 | 93 / 94 / 291 | 1.11 |

(a) Invalid: two drivers started in the same microsecond, so they shared bucket names and reported each other's objects as wrong answers. (b) Invalid: some drivers
began 15 s late, or were still running when the next cluster replaced this one.

**The aim of 1.4 times was missed: the mean is 1.19.** The gain is largest on busy hosts, where there are slow machines to avoid. With more agents the
rate is 191,000 to 258,000, and the gates held in two of five runs. One run with 13,500 agents reached 282,800 at 102 / 97 / 369, but two
storage machines had disappeared before it, so it is invalid too.

Not tried: zeros ahead of small volume batches (an append's sync takes 2 ms here), replica sets that share their nodes so that Raft packets merge, and
leaders that avoid slow machines. Not measured: the rebalancing that the uneven fill causes once a small-object cluster is older than 10 minutes.

## Settings that change once a second

Separate runs cannot resolve 5%, because the rate of one run drifts between 72,000 and 120,000 requests/s. A temporary build of dd798b0 therefore reread its settings every 100 ms,
and all nodes changed them once a second, in shuffled rounds, under one continuous load of 3,000 agents on 60 + 15 machines. The gateways counted their
requests in the last 0.75 s of each second. Figures are relative to the unchanged settings, with the standard error over the rounds. Effects that need over a second do not show.

| Setting | 16 rounds, from 111,100 requests/s | 14 rounds on a new cluster, from 102,100 |
|---|---|---|
| A gateway's batch starts at once while under 64 writes are being stored | -4.0 ± 1.0% | |
| It starts at half of the writes being stored, instead of a quarter | | +2.2 ± 1.0% |
| It starts at as many as are being stored | +4.3 ± 1.0% | +0.5 ± 1.0% |
| The same, with metadata rounds of 3 ms at all times | | +3.1 ± 1.5% |
| The same, with 4 entries in flight instead of 8 | | +1.9 ± 1.5% |
| No metadata rounds | +1.3 ± 1.3% | |
| Rounds of 3 ms at all times | +3.3 ± 1.2% | |
| 32 entries in flight | -3.0 ± 0.9% | |
| A bulk command's result does not wait 2 ms for the others of its batch | +0.1 ± 0.9% | |
| [Commit on 4 of 5](restart-evidence.md#resuming-with-4-of-5-after-a-power-loss-not-built) | -5.5 ± 1.3% | -5.2 ± 1.2% |

- **We had guessed the wrong sign.** Although the agents wait for latency and the servers are only 59% busy, removing a wait gains nothing or loses, and adding one gains a little. Presumably
  more packets lengthen every round trip through the tunnels. That may not hold on a real network.
- Rounds were active in 0 to 35% of a metadata node's ticks, with a median of 1.5%.
- A commit index does not delay the answer: the leader applies and answers without writing it, and apply takes 0.4 ms.
- A first attempt counted completed images in slots of 4 s. Its standard errors were 2 to 4%.

Nothing was changed. The largest gain did not repeat, permanent rounds would delay an idle cluster, and no setting approaches the 20% that the aim lacks.
On one shared machine, "as many" against "a quarter" gave 24,800 : 26,800 parts/s with 3,000 agents, 8,100 : 6,100 with 300, and 1,400 : 1,340 with 32, in single runs of 6 s.
A comparison with 600 agents on 60 + 15 machines was invalid, because not all machines had finished when it was read.

## b0d69c3 against 1a5c041

60 + 15 machines of 4 cores, 15 drivers, 5 replicas, `--min-part-size 1KiB`. The rows are in order. Each pair of rows is one new cluster: 30 s with 3,000 agents, then, 15 s later and
in new buckets, 20 s with more. No run had a wrong answer or a failed request. The servers were 58 to 64% busy, including 10 to 16% that the hosts took.

| Commit | Agents | Parts/s | Gates | Median driver | Slowest request, ms |
|---|---|---|---|---|---|
| 1a5c041 | 3,000 | 81,086 | **103 / 126** / 322 | 61 / 103 / 220 | 330 |
| 1a5c041 | 4,500 | 101,651 | **120** / 99 / 310 | 72 / 89 / 239 | 248 |
| b0d69c3 | 3,000 | 92,644 | 77 / 85 / 275 | 58 / 70 / 223 | 360 |
| b0d69c3 | 9,000 | 212,474 | 60 / 68 / 278 | 49 / 61 / 253 | 325 |
| 1a5c041 | 3,000 | 77,225 | **104 / 139** / 390 | 79 / 110 / 300 | 362 |
| 1a5c041 | 4,500 | 100,183 | 80 / 99.6 / 320 | 61 / 77 / 272 | 259 |
| b0d69c3 | 3,000 | 80,511 | 87 / **100.4** / 303 | 72 / 81 / 256 | 335 |
| b0d69c3 | 9,000 | 185,463 | 83 / 95 / 368 | 63 / 73 / 299 | 387 |
| 1a5c041 | 3,000 | 70,430 | **107 / 133** / 412 | 82 / 112 / 290 | 279 |
| 1a5c041 | 4,500 | 102,599 | **119 / 120** / 430 | 79 / 103 / 334 | 350 |
| b0d69c3 | 3,000 | 96,381 | 93 / **122** / 389 | 75 / 72 / 254 | 421 |
| b0d69c3 | 9,000 | 205,470 | 84 / **100.6** / 415 | 63 / 78 / 306 | 534 |

- **With 3,000 agents the aim of 1.4 times is missed again:** the ratio of the means is 1.18, and only one run of three held the gates.
- With 9,000 agents the mean is 201,100 parts/s, and one run exceeded 200,000 inside the gates. It is 2.1 times the only run of 1a5c041 inside them. Neither agent count was searched for, and
  1a5c041 did not run with 9,000, so that ratio is no comparison at equal load.
- For both commits, the median driver's restores were mostly faster in the second load than in the first, which had fewer agents. The first seconds of a new cluster are the likely cause; we did not trace it.
- A first series sent no request. The preceding power loss had left one PID file empty, so the script did not start that metadata node, and `init` waited for it. That cost 10 minutes,
  which is why two loads share a cluster and the second lasts 20 s.

The [promise check](final-promise-check.md) ran on the same machines. Both together took 206 core-hours.

## Further figures of earlier runs

Builds between 1a5c041 and b0d69c3, on 60 + 15 machines. A metadata and a storage node also lost power at 228,000 parts/s: the slowest successful request took 0.83 s, each of the next
10 seconds completed at least 89% as many images as the one before, and the gates were 109 / 97 / 308.

| Agents | Parts/s | Gates in ms | Within the gates |
|---|---|---|---|
| 3,000 | 94,000 to 111,400 | Best 79 / 60 / 198, worst 97 / 89 / 262 | 3 of 3 runs |
| 3,000, previous release, alternating with two of those | 84,700 and 95,800 | 84 / 114 / 299 and 72 / 95 / 245 | 1 of 2 |
| 9,000, for 5 minutes, with parts of 1 KiB | 236,400 | 80 / 71 / 247 | 1 of 1 |
| 10,500 | 191,300 to 257,800 | Best 67 / 59 / 218, worst 166 / 195 / 633 | 1 of 2; the faster lasted 10 s |
| 12,000 | 228,400 | 109 / 94 / 367 | 0 of 1 |

[The large bucket](#the-large-bucket), in the two minutes after its load:

| Measure | Result |
|---|---|
| Nightly backup in this bucket, 3,000 agents | 124,900 parts/s, gates 37 / 56 / 140 |
| The same, beside `scaletest check` | 114,300 parts/s, gates 67 / 101 / 178 |
| The same on an empty cluster | 117,500 to 121,500 parts/s |
| Page of 1,000 keys at a random position, p50 / p99 during the backup | 19 / 64 ms |
| Page of 1,000 versions | 23 / 61 ms |
| Delimiter listing | 45 / 178 ms |
| GET by version ID | 11 / 41 ms |
| Disk per version and replica, at 3 versions a key | 151 bytes; 544 GB in all |
| Metadata node with 110 replicas and 10 GB | At most 4.8 GB resident; about 0.04 core when idle |
| Its restart after SIGKILL | Ready in 0.5 s; leads ranges again after 14 s |
| Load time | 27 minutes; 1.6 million versions/s at first |

[1,000 machines](#1000-machines), with 50 agents per storage node:

| Measure | 75 nodes | 987 nodes |
|---|---|---|
| From `init` until healthy with all volumes open | | 11 s |
| Parts/s | 23,800 | 239,600 |
| Parts/s per core | 317 | 239 (75%) |
| Gates in ms | 270 / 433 / 1,225 | 2,659 / 2,876 / 8,203 |
| Controller, idle | 0.06 core, 130 kB/s | 0.37 core, 850 kB/s, 2,700 sockets |
| Controller, under load | | 1.14 cores |
| Idle storage node | 1.0 kB/s, 10 sockets | 0.8 kB/s, 8 sockets |
| Idle metadata node | 13 to 20 kB/s, 16 sockets | 10 kB/s, 13 to 16 sockets |
| Sockets under load, clients included | | Storage 440 to 570; metadata 90 to 830 |
| 4 metadata and 16 storage nodes killed during that run | | The lowest second had 90% of the writes before; only their gateways' clients saw errors |
