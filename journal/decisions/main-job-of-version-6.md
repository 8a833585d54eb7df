# The main job of cluster version 6 on 60 + 15 machines

## Questions

One machine has no round trips, and its nodes share their cores and their disk. So only separate machines can answer these:

1. How far is the job from its limit, beside 74021cf7 on the same machines?
2. Storing a part's copies takes 85% of its time. How much of that is the network, the disk's queue, the sync, and the wait for the slowest of four?
3. Which machines do the slowest 1% of the listings and restores wait for?
4. What does the loss of a rack, and its return, cost now that uploads are delegated?

## Method

The machines and the load are those of [where-the-time-goes.md](where-the-time-goes.md): 60 storage and 15 metadata machines of 4 cores, now in 5 racks, and 15 drivers with 9,000 agents, 105 buckets, parts of 4 KiB and SDK headers.
Each load lasts 25 s in a new cluster, after a warm-up of 4 s in other buckets. Gates are the p99 in ms of listings, restores and manifests, over the samples of all drivers; their limits are 100, 100 and 500.
The job is a closed loop of fixed length, so it has requests in place of phases. Three values are the median, the 90th percentile and the maximum of the machines.

## First table, before the speed work

One run each. "Before" is the build with all fixes up to "Record that a suddenly starved node can avoid a storage node".

| | 74021cf7 | Before |
|---|---|---|
| **Parts/s** | 132,100 | **272,000** |
| Limit | 750,000 | 750,000 as computed for 74021cf7, see below |
| Gates | 94 / 93 / 303 | **143 / 116** / 411 |
| A part's p50; p99 by driver, ms | 59 / 66 / 67; 134 / 147 / 155 | 27 / 29 / 32; 87 / 93 / 96 |
| A Create's p50; p99, ms | 46; 301 | 40; 488 |
| A part's mean in the gateway, ms: batch; copies; commit | Not counted | 1.7; 18.0; 1.5 |
| Storage machine, median cores: node; tunnel and kernel; idle | 0.75; 1.33; 1.64 | 0.91; 1.48; 1.45 |
| Metadata machine, the same | 1.51; 1.27; 1.03 | 1.52; 1.05; 1.10 |
| Driver machine: s3bench; tunnel and kernel; idle | 0.74; 1.33; 1.72 | 1.14; 1.33; 1.37 |
| Cores that the host took from a storage machine | 0.16 / 0.63 / 2.46 | 0.06 / 0.44 / 2.41 |
| From a metadata machine | 0.15 / 0.48 / 0.64 | 0.10 / 0.54 / 1.66 |
| Written MB/s of a storage; a metadata machine | 58; 63 | 109; 77 |
| Sent MB/s and thousand packets/s of a storage machine | 38; 9.4 | 76; 10.0 |
| CPU time per part, µs: storage; metadata | 335; 171 | 203; 83 |

**The limit** of 750,000 is 9,000 agents divided by four round trips of 2.5 ms and two syncs of 1 ms. A delegated part needs half of each, which would allow 1.5 million.
Both assume that packets cost nothing. A bare program that only writes 4 synced copies [made 324,000 and 490,000](where-the-time-goes.md#the-measured-limit) on such machines.

Idle cores mislead here. Measured from outside, with the host's own work for their devices, the median machine was 84% busy during a load with parts of 1 KiB.

**Why the last were last.**

- 65 of the 75 slowest listings were in the first 4 s of the load, when 9,000 uploads begin in new buckets. The first second had half the rate.
- 168 of the 333 slowest restores went through two of the 60 gateways. One of those had lost 2.4 cores to its host, and stored a part in 56 ms instead of 18. 143 were in seconds 1 to 3.

## What a part's copies wait for

A measurement build ("Switch the write path's settings once a second, for a measurement") timed each step, and changed one setting on all nodes every second, in shuffled rounds. Means in ms, of a load at 308,000 parts/s:

| Step | ms |
|---|---|
| Outside the gateway's write: the client's round trip, the driver, and a fiftieth of a Create and a Complete | 10.3 |
| Waiting for the gateway's batch | 1.5 |
| A member's round trip. It is 2 ms without load | 6.4 |
| Waiting for the member's running sync; for a commit slot | 1.7; 0.7 |
| Its write; its sync | 0.8; 1.8 |
| The slowest of four, beyond the mean member | 4.8 |
| The commits that remain, per part | 1.2 |
| **One turn of an agent** | **29.2** |

Each row below is the change of the rate against the unchanged settings of the same load, from 3 to 7 turns. Its standard error is 1 to 2 points.

| Setting | Change in each load, % | Verdict |
|---|---|---|
| No sync at all, as a bound | +17 | Even that reaches only 2.4 times 74021cf7 |
| A volume's latency may exceed the lowest by 60% instead of 25% | -1, +2, +3 | **Kept.** Also +3, +3 and 0 with the other pool sizes. Three quarters of the batches keep a local copy instead of two fifths, so fewer bytes are sent |
| By 100% | 0, +2, +2 | The same within the noise |
| By 10% | -2 | |
| No choice by latency | -12 | The choice is worth keeping |
| A slower average of the latencies | 0 | |
| A batch starts at a tenth of the running writes instead of a quarter | +1 | Half the wait, but twice the messages |
| At an eighth, against 60% alone | +4, 0, -1 | Inside the noise |
| At as many as are running | -2 | Half the messages, but twice the wait |
| 4 commit slots per disk instead of 2; 1 slot | -1; +1 | The wait moves between the slot and the sync |
| `RWF_DSYNC` in place of a separate sync | +1; against 60% alone +3, +1, -1 | Inside the noise |
| 8 processors per storage node | 0 | |
| A late batch is repeated on another volume after the typical latency | -15 | Three quarters of the batches were repeated |
| After 2 times that; 2.5 times | +1, -3, -2; +2 | The repeat costs what it saves |

The size of the pool of open volumes needs a load of its own. With 1, 2 and 8 members per disk instead of 4, single loads made 299,000, 277,000 and 270,000 parts/s, beside 276,000 to 289,000 in four loads with 4.
Their syncs took 1.7, 2.0 and 2.2 ms, so the hosts may explain all of it. A smaller pool also leaves a gateway fewer volumes after a failure, so it stays.

Wrong guesses:

- I expected the disk's queue to be the largest step, since four members share two commit slots. It is 0.7 ms.
- I expected a repeated batch to cut the wait for the slowest of four. That wait is not a rare stall but the ordinary spread of four loaded machines, so no threshold separates it.

Not built:

| Design | Bound | Why not |
|---|---|---|
| Acknowledge after 3 of 4 copies | About that of no sync | An acknowledged part would survive two lost disks instead of three, and members would no longer be complete |
| Zeros ahead of a member's end, so that a sync needs no journal commit | Under 1 ms of the sync | It doubles the written bytes, and the previous release finds a member's end by its size |
| A member writes its next batch during a sync | 1.7 ms | A crash could leave a torn batch before a whole one, which reads as damage |

## A load that fills the disks

In a load of 52 s the rate fell from 270,000 to 210,000 parts/s after 26 s. By then a disk of 8 GB was half full, the choice by latency had filled the fast machines first, and 55 members were moving, one shard of 4 KiB per request.
It is left as it is: disks of real size fill over months, and with large shards.

## Questions for the second set of machines

1. Do the changes to reads, leaderships and the metadata nodes hold the gates at 9,000 agents?
2. How much of the 10 ms outside the gateway is the drivers'? The same agents run on 30 drivers.
3. What do the start of a load, and a rack's loss and return, cost at 975 nodes?

The hosts of that set were busy: a tenth of the storage machines lost over 1.5 cores. The loads are in their order.

| Build | Drivers | Parts/s | Gates | Median listing; restore, ms | Metadata machine: µs per part; written MB/s |
|---|---|---|---|---|---|
| With the changes to reads and metadata nodes | 15 | 223,000 | 97 / **104** / 374 | 15; 19 | 84; 47 |
| Before | 15 | 203,200 | **107 / 113** / 380 | 20; 25 | 93; 57 |
| With them | 15 | 226,600 | 80 / 88 / 323 | 15; 20 | 79; 52 |
| With them | 30 | 229,900 | 69 / 83 / 308 | 13; 20 | 82; 48 |

1. The slowest listings have left the start of the load. Half of the slowest restores of the first load went through one gateway, whose machine had lost 2.6 cores.
2. The drivers are not the limit.
3. The cluster of 975 nodes [did not start](../bugs/large-new-cluster-never-becomes-healthy.md). With that fixed, [rack-loss.md](rack-loss.md#at-975-nodes) has the faults.

At 975 nodes a part costs the storage nodes about 1,000 µs, and 1,550 with 74021cf7, against 200 at 75 nodes. A gateway has 9 agents there, so its parts hardly form batches, and a storage machine sends 10 packets a part instead of 2.
That is the emulation's: 16 nodes share the 4 cores and the tunnel of one machine. The first 2 s of a load complete almost nothing in both builds, probably for the same handshakes as after a rack's loss.

## Questions for the third set of machines

1. On the finished code, in three runs alternating with 74021cf7: the rate and the gates.
2. Does a checker find anything lost across the power loss of a rack, its return, and a silent partition?

## Second table: the finished code on the third set

The build is that of "Renew the profile for the compiler". The loads are in their order. No load had a wrong answer or a failed request.

| Build | Parts/s | Gates | Worst driver's gates |
|---|---|---|---|
| 74021cf7 | 137,600 | **109** / 97 / 363 | 197 / 192 / 606 |
| Version 6 | **292,800** | 53 / 57 / 237 | 86 / 76 / 287 |
| 74021cf7 | 133,200 | **163 / 124** / 480 | 257 / 176 / 662 |
| Version 6 | **288,300** | 54 / 57 / 252 | 71 / 69 / 283 |
| 74021cf7 | 145,800 | 74 / 68 / 256 | 84 / 79 / 340 |
| Version 6 | **258,900** | 84 / 88 / 304 | 155 / 163 / 485 |

**The medians give 2.1 times 74021cf7, and all three loads hold the gates. The target of 375,000 parts/s, or 2.7 times, is missed.** In the third load one driver's machine had lost 2.6 cores, and had 88% of the slowest listings and restores.
Its rate also fell by a sixth for the last 5 s, probably for the [moves](#a-load-that-fills-the-disks) from a half-full disk.

Where the time went in the first pair:

| | 74021cf7 | Version 6 |
|---|---|---|
| Distance from the limit of 750,000 | 5.5 times | 2.6 times |
| A part's p50; p99 by driver, ms | 56 / 68 / 73; 133 / 176 / 277 | 26 / 33 / 33; 68 / 86 / 88 |
| A Create's; a listing's; a restore's p50, ms | 43; 21; 22 | 27; 11; 16 |
| A part's mean in the gateway, ms: batch; copies; commit | Not counted | 1.6; 17.6; 1.3 |
| Storage machine, median cores: node; tunnel and kernel; idle | 0.73; 1.28; 1.66 | 0.86; 1.41; 1.46 |
| Metadata machine, the same | 1.47; 1.29; 0.97 | 1.33; 1.05; 1.32 |
| Cores that the host took from a storage machine | 0.22 / 1.07 / 1.56 | 0.21 / 0.80 / 1.50 |
| Share of the time that the disk is busy: storage; metadata | 0.39; 0.18 | 0.36; 0.14 |
| Written MB/s of a storage; a metadata machine | 57; 61 | 110; 61 |
| Sent MB/s of a storage machine | 40 | 76 |
| CPU time per part, µs: storage; metadata | 317; 161 | 176; 68 |

The last ones have slower machines: 241 of the 343 slowest restores went through five gateways, four of which were among the six whose hosts took the most.

Most of the gain in rate is [upload delegation](upload-delegation.md). The later changes gave about a tenth in rate on the second set, and took the gates from mostly missed to held.
Their own gains are in [read-tail.md](read-tail.md), [metadata-cost-of-a-part.md](metadata-cost-of-a-part.md) and [gateway-cache-misses.md](gateway-cache-misses.md). The bug fixes of version 6 cost no measurable CPU time there.

## A rack fails

One load of 70 s with parts of 1 KiB. Three further clients ran `promisecheck` beside it. **They found no violation in 372,700 operations with 38,800 versions,** and no driver had a wrong answer.

| Event | Thousand parts/s before | In the following seconds | The third second |
|---|---|---|---|
| A rack with the controller loses power | 315 | 150, 215, 275, 287 | 87% |
| It returns; the controller's term continues | 290 | 295, 245, 246, 265, 283, and then about 235 | 85% |
| Another rack is cut off silently. A fifth or more of the agents hang on its gateways | 235 | 118, 141, 189, 174, 208 | 80% |
| That partition ends after 12 s | 175 | 121, 97, 122, 136, 132, 140, 157, 187 | **70% of the rate during the partition, and 52% of that before it** |

The build before the speed work had no dip at the end of the partition, in [its one run](rack-loss.md). This run differs in that about 100 members were moving: the new controller had not known the dead rack's disks, so by the code their return counts as added disks, and starts a rebalancing.
That is the likely cause of the 235, and may be that of the dip. Neither was isolated.

## What stands in the way

- **The network's round trips, under load.** Of an agent's 29 ms, 15 are the two round trips and the driver, and 5 more the spread among four machines. Without load the round trips take 4 ms. The tunnels and the kernel use 1.6 times the CPU time of the store.
- **The sync is the only large step that is the product's to remove, and it must stay.** Without it the rate rose by 17%, to about 2.4 times 74021cf7. No other setting changed the rate by more than 3%.
- **At 975 nodes on 75 machines, a rack's loss takes 8 s** instead of 3, for the [handshakes](rack-loss.md#at-975-nodes). The committed code differs from that run by its rounds of path probes, and did not run at that size.
