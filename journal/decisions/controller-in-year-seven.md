# The whole controller in year seven

## Problem

Only the volume planner had been measured at 1,000 full nodes, without sockets, and it alone used the 0.25 idle cores that the controller should need.

**Method.** `BenchmarkController` has real metadata processes. 1,000 real storage nodes would need 17 cores and 11 million files, so its nodes use the real transport, heartbeats, pings and probes, and
report disks that do not exist. Only the archive's shards are stored, in memory. The controller's cost is the difference between its node and another one.

Three faults of that harness each looked like one of the product: nodes that did not answer the witness check never registered, nodes without the method for small shards stalled the archive, and a
measurement that began too early contained the second reading of all records (0.96 in place of 0.64 cores).

## Result

500 nodes on 4 cores of a host with a load average near 200: 0.48 cores when idle, 0.58 in a backup window, and 1.5 GiB. **The target of 0.25 cores and 2 GiB at 1,000 nodes is missed,** by a factor of 4 and of 1.25 if both grow linearly.

| Share of the controller's node in a backup window | |
|---|---|
| Garbage collection: 40 MiB/s of garbage, half of it heartbeats, against a heap with 12 million pointers | 26% |
| System calls | 12% |
| Decoding heartbeats, each with 36 disks | 8% |
| The planner's tick | 7% |
| Requests for volumes, with their encoding | 9% |
| Answering pings with probes; handling heartbeats; the slow node detector | 4%; 4%; 2% |

Of the live heap, 390 MiB are volumes, 340 MiB Pebble's cache and memtables, and 180 MiB the buffers of 1,600 connections. No row is large enough to reach the target alone. It needs heartbeats that omit
unchanged disks, which would help only outside the backup window, and a volume table without pointers. Neither was built: a core on one node of a thousand costs nothing, and the next section mattered more.

## Changes

The first profile, of 1,000 nodes, was taken during the setup on saturated cores, and the second of 500 in a backup window. So these shares indicate the gains, and no alternating runs confirm them.

| Change | Before | After |
|---|---|---|
| An unchanged registration allocates no disks | 14% of all allocated bytes | 4% |
| A lease round reads no node records once there is a witness set | 4% of the CPU | None |
| The detector keeps disks in a slice | 4% | 2% |
| Requests visit no disk of a full or offline node | 9%, at a tenth of the requests that a full cluster sends | Absent from the profile |
| The planner's tick and the check of the witness set slow down with the node count | The tick: 8% at 400 nodes | 7% at 500, with half the ticks; most of its cost is per heartbeat |
| A large list of slow disks is published rarely | By arithmetic, 200 MB/s at 1,000 nodes with one slow disk in twenty | 5 KB/s to each of 500 nodes, measured |

## The controller deposed itself

On 8 cores that it shared with the other metadata nodes and the synthetic ones, a cluster of 1,000 nodes never became healthy in 6 minutes, before and after those changes. Its controller changed about every minute, and
each successor began to load 1.6 million records. That run kept no logs. With 500 nodes it was reproduced by restarting a rack: the planner started 8,192 comparisons, the other metadata nodes heard nothing
from its process for half a second, and elected another. The successor loaded for 30 s, and did the same.

| Option | Verdict |
|---|---|
| A lower fixed limit | The loss of a rack needs thousands of rebuilds at once, and those cost the controller nothing while they run |
| A fixed rate of starts | 11 million comparisons after a power loss would take over an hour on any hardware |
| **A window that grows by 512 a tick, and halves while the process is starved** | Chosen. Rebuilds leave it after one tick |

With it, in one run, the first rack took 24 s, and the second 86 s with one change of controller, after which it ended. So it breaks the cycle there, but **something else still stalls the process** for half a
second when it lacks CPU. A collection of its heap is the first suspect; no trace was taken. The rule by which a store yields to a peer with more client contacts also switched often, at 971 against 1,000, but was not seen to move the system range.

## The stall is a collection

`GODEBUG=gctrace=1,schedtrace=100` at 500 nodes confirmed the suspect. Both silences of the controller during a rack's restart fell into a collection, of 1.0 and 1.7 s, with 1.7 and 1.9 CPU seconds of assists.
The global run queue then held 1,000 to 1,900 goroutines, and mostly under 250 otherwise. The heap was at its [memory limit](memory-limit.md), which left about 200 MiB for garbage, so it was collected every 2 to 6 s.

Two changes were measured together, in one run each. The limit now leaves space for the whole heap with pointers, in place of half. To pay for that, a connection's input buffer starts at 16 KiB: at 128 KiB they were 282 MB of the heap.

| Idle; backup window; slow disks | Before, 500 nodes | After, 700 nodes |
|---|---|---|
| Collector's share of the CPU profile | 27%; 23%; 23% | 13%; 16%; 12% |
| Controller's cores per 1,000 nodes | 0.85; 0.98; 1.23 | 0.63; 0.88; 0.95 |
| Resident memory beyond that of another node, per 1,000 nodes | 1.0 GiB | 1.7 GiB |

The first row is the evidence; the second is near the noise, and the first run shared its cores with compilations. **Two guesses were wrong.** Rarer collections did not end the stall: the controller changed once for each of two racks.
And the buffers paid for only part of the memory, because about 900 connections grew theirs anyway.

The CPU target is still missed by a factor of 2.5. A smaller step of the task window may shorten the run queue, but also delays the rebuilds of a lost rack, and was not tried. The cure is a volume table without pointers, which a collection need not visit.

## Slow disks and stored bytes

`BenchmarkSlowDisks` got a size that fits 4 cores, so that it could run alone. [The figures](../../docs/reference/scale.md#slow-disks) show that the rate and the restores of 16+4 hold, and the manifest gate does not always.
A window has only about 60 images, so its p99 is the slowest one. The parts' p99 in the second window was 1.6 and 2.1 s against 1.1 s without slow disks, so those still get some writes; that was not traced.
The first window missed the listing gate without slow disks too.

The 1.27 bytes per byte of 16+4 had only been computed. `BenchmarkStoredBytes` measured 1.757 at 4+3, and 1.276 after the conversion.

## The reference scan

The estimate of 51 minutes assumed that a page names a few hundred volumes. If a load balancer spreads an image over all gateways, it names tens of thousands. `BenchmarkReferenceScan`, with 6 million parts on real processes:

| CPU per part on 3 replicas, ns | 8,000 volumes per image | 8 |
|---|---|---|
| Before | 3,772; 3,805 | 847; 975; 845 |
| The leader returns equal pages without decoding and merging them | 2,853; 2,363 | 1,205; 890; 853 |
| A page is summed by sorting, not in a map | 1,972; 1,650 | 1,245; 1,355; 1,092 |

Sorting lost a third in the common case, so a table of 256 recent volumes now sums first. On 4 other cores, alternating with the map: 908, 846 and 896 ns against 875, 804 and 1,025 with 8 volumes, and 2,117 and 2,146 against 3,075 and 2,875 with 8,000.

A scan now takes all volumes at once. That costs about 1 GiB at 1.6 million, and saves three passes over all parts after a power loss.

**It still starts again at a failover.** The floors and seals stay valid, so a successor would need only the sums of the finished ranges: 50 MB, rewritten as the pass advances, in a new stored format on whose
correctness the release of disks depends. Against that stands a delay of at most one scan, in which nothing is at risk that was not before. It was not built.
