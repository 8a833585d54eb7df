# Scale on separate machines

[docs/scale.md](../docs/scale.md) has the method and the current figures. This file has every run, and what each exposed. No run had
a wrong answer. All clusters had 3 replicas. Gates are the worst p99 of any driver machine, in ms: listing / restore / catalog lag.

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
