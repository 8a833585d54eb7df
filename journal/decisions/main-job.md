# The main job and other small requests

All figures are from a 32-vCPU AMD EPYC virtual machine that ran nothing else: `dev` on CPUs 0-15, the load driver on 16-31.
The host had other tenants. Identical runs differed by up to 25%, and the worst runs were those in which the vCPUs
waited for the host. Unless a row says otherwise it is one run of 7 to 10 s, so gains under 10% are not established.
The final figures are in `docs/reference/performance.md`, and later changes in `wake-ups.md`.

## Baseline

Tag `baseline` is commit efdecb3, the first on which the whole job ran. It already batched at every hop.

| Workload | Result |
|---|---|
| `nightly --preset images`, 10 s | 32,006 and 37,549 parts/s; 330-375 µs of server CPU per part; p99: listing 346-360 ms, restore 182-287 ms, catalog lag 534-577 ms (all gates missed) |
| `nightly --preset small` | 464,119 images per minute |
| `nightly --preset large`, 8 nodes, 4+2 | 1,405 MiB/s, 6.9 CPU-s/GiB |
| `manifest` | 122 wins/s, 26,545 attempts/s, p99 28 ms |
| `objects` | PUT 13,632/s, GET 50,127/s, DELETE 20,547/s, 32 MiB GET 1,776 MiB/s |
| `list-garbage` | 3.6 ms per page among 18,000 dead entries |
| `complete`, 10,000 parts | 9.4 ms |

## Unit costs on this machine

System calls are from `perf trace` and the disk from `dd`. The last three rows are from benchmarks and from shares of profiles.

| Operation | Cost |
|---|---|
| Socket write that wakes its reader; socket read | 25-45 µs; 10-25 µs (traced, so upper bounds) |
| One hop between two idle processes | about 120 µs of latency |
| Append of 32 KiB with a sync, 1 / 3 / 12 concurrent streams | 0.31 / 0.58 / 1.34 ms; overwrites 0.17 / 0.34 / 0.79 ms |
| Direct sequential writes | 1.3-2.3 GB/s for the first 12 GB, then 0.39-0.60 GB/s |
| HTTP request with 4 KiB, server side; MD5 of 4 KiB | 28 µs; 7 µs |
| AES-GCM and copies of one remote 4 KiB shard, both ends | about 12 µs |
| Pebble memtable insert; point read | 4-5 µs; 8 µs (cache misses in the skip list) |

The disk serves one request at a time for all seven processes, and slows to a quarter after 12 GB. We first blamed the
halving of throughput after 16 s on the memory limit and the garbage collector; `dd` showed the same step.

## Rooflines

| Operation | Unavoidable work | Limit | Reached |
|---|---|---|---|
| 4 KiB part | 1 HTTP exchange, MD5, 2 remote shards, 3 staged copies with CRC (15 µs), 1 command (8 µs), 3 applies with compaction (30 µs): 112 µs. 12.3 KB on disk. Syncs and internal system calls can be shared without limit. | CPU: 143,000/s. Disk: 122,000/s, and 35,000/s after 12 GB, so 50,000/s over 30 s. The driver saturates near 55,000/s (170 µs per part on 9 cores, and no more with 16). | 240-280 µs and 15 KB per part; 44,000-61,000/s in short runs |
| Manifest update | GET: 6 hops. PUT: 2 client hops, check (2 hops), shards (2 hops and a sync), commit (4 hops and a sync); each sync has 3 streams | 16 × 0.12 + 2 × 0.58 = 3.1 ms: 320/s | 270/s alone, 211/s among 400 writers |
| Page of 1,000 keys | 6 hops, scan 0.2-0.8 ms, XML and its transfer 0.5 ms | about 1.5 ms | 2.1 ms clean, 3.6 ms among dead entries |
| 4 KiB PUT, 128 clients | 8 hops and two syncs, each after the one in progress; 11 streams share the disk | 1.0 + 4 × 1.2 = 5.8 ms: 22,000/s | 7.5 ms: 17,000/s |

The 8 MiB part is in `large-objects.md`. The main job has a factor of 2 left in CPU, but on this machine the disk and the
driver are within 25% of what it does. The profile is flat: system calls 30% of the gateways, skip-list search 20% of the
metadata nodes, and no other function above 6%.

## Changes

| Change | Own gain | Kept |
|---|---|---|
| Own HTTP/1.1 server (`http-server.md`) and staging on arrival (`group-commit.md`), measured together | 35,000 to 54,400 parts/s, on different hosts; 350 to 265 µs | Yes |
| Requests wait until they are an eighth of the calls in progress, 1 ms at most | 54,400 to 57,100; 265 to 248 µs. A quarter: 58,500 | An eighth |
| The connection's writer yields once before it takes a batch | 51,000 to 57,600 at 4 cores per node; nothing measurable with admission control | Yes |
| Huge pages for the heap | 44,300 to 48,800; 301 to 280 µs in another pair | Yes |
| `dev` gives each node a third of the cores | 285 to 248-260 µs. At 3 cores: 211 µs, but GET fell 17% | 5 of 16 |
| Admission control (below) | Restore p99 130 to 20-40 ms, for 15% of the throughput | Yes |
| Senders write themselves when at most 2 calls are in progress | One manifest writer: 254 to 273/s | Yes |
| No read for a new generated token, and load splits after 0.4 s instead of 4 s, measured together | DELETE 18,000 to 33,000/s; PUT 15,000 to 17,300; one-part images 455,000 to 543,000 a minute. The token read had been 16% of metadata CPU | Yes |
| Conditional PUTs fill the gateway's chunk cache | The next GET 1.1 to 0.9 ms | Yes |
| Descriptor table grown at start | No visible effect: the slow first 300 ms are the driver's (the gateways served every request of that phase within 50 ms) | Yes, for servers that get 3,000 connections at once |
| 16 MiB memtables | +7% once, then 0% twice | No |
| 1 or 4 Raft entries in flight instead of 2 | 1: +4% on the main job, -3% on one-part images. 4: nothing | No |
| All gateways write to the same volume at a time (3 sync streams instead of 12) | 0 to +8%, inside the noise. This is also the best case of one shared log per disk, so we did not build that | No |
| Profile-guided optimization | 33,800 and 37,300 against 36,000 and 37,500; 3 CPU-minutes per build | No |
| Raft log in its own files | Not built. The log writer is 9% of metadata CPU, or 3% of the total; overwriting instead of appending would save about 0.25 ms per commit | No |

## Admission control

With 3,000 agents in a closed loop, every queue on the way is full, and a restore passes through several of them. Small
parts now wait for a slot in the gateway after their body has arrived, so the backlog stands in one place.

| Slots per gateway | Parts/s | Restore p99, ms | Catalog lag p99, ms |
|---|---|---|---|
| Unlimited | 58,500 | 130 | 314 |
| 550 | 55,200 | 130 | 293 |
| 400 | 41,100-52,400 | 37-209 | 108-425 |
| 320 | 47,700 | 148 | 400 |
| 240 | 44,200-48,100 | 36-37 | 87-93 |
| 192 | 46,300 | 20 | 84 |
| 120 | 37,000 | 11 | 80 |

We first chose 400, and it then failed on another host. The gateway's own histogram showed a restore p99 under 25 ms at 240,
320 and 400 alike: near 50,000 parts/s the driver saturates, and the queue moves into its scheduler. So part of what the lower
limit buys is a driver that is not overloaded. It is 44 per core, 220 here. A part waits 250 ms at most and then proceeds
without a slot, because the slots may be held by parts of one unavailable range.

## Manifests

At the baseline each win made 216 losers retry at once, and their requests filled the time between wins.

| Step | Wins/s |
|---|---|
| Losers are answered after 0.4 ms per contender, 100 ms at most (attempts fell from 26,500 to 3,900/s) | 116-140 |
| Rejections logged right after the winner's command | 150 |
| Rejections logged in groups on a timer instead, and the turn checked again once taken | 146 |
| No waiting for a batch on a connection whose calls are slow rather than many | 211 |

The first three steps chased the wrong cause. The held losers counted as calls in progress, so every request of the winner
waited 1 ms for a batch that never came. Rejections still go through the log, as the design requires, although a
linearizable read would do for tokens that the gateway generated.
