# The seconds after the loss and the return of a rack

## Problem

The target is 70% of the main job's rate within 3 s after one of 5 racks fails or returns. The clients of a fifth of the gateways may hang, so 80% is the most.
One run on 60 + 15 machines, before these changes, gave these thousands of parts per second:

| Event | Before | The following seconds |
|---|---|---|
| The rack's processes die, and connections are refused | 320 | 159, 249, 260, 284 |
| The rack returns | 284 | 254, 240, 225, 252, and [a new controller term](../bugs/returning-rack-ends-the-controller-term.md) |
| A rack goes silent | 292 | 118, 132, 204, 209, 226 |

At 975 nodes on 75 machines, the previous release had 15 to 35% for 7 s after a power loss.

**A gateway found the dead nodes one stall at a time.** In the logs of the silent loss, four sampled gateways gave up the 12 nodes one after another, over 1.0 to 1.5 s. With 4 copies in 5 racks, four fifths of the volumes have a dead member.
A write that had waited 0.5 s chose only among the few volumes that its gateway prefers, or asked the controller, which excludes silent nodes after 2.5 s. Each guess thus had a chance of about a fifth.
With 12 dead nodes a gateway soon knows them all. With 192 it never does, and the stall timeout of a saturated cluster is up to 4 s.

## Changes

| Change | Evidence |
|---|---|
| A probe that is overdue by a quarter of the stall timeout starts a *survey*, which probes the members of all the gateway's volumes. So the survivors are known when the first write stalls | Without it, 1.65 s |
| While a gateway avoids a node, it probes the members of each newly offered volume | Without it, 1.61 s |
| A node with an unanswered probe is a worse choice than one that has answered | Without it, 1.70 s |
| A write whose preferred volumes are all stalled or suspect uses the alternatives | Before all four, it failed after 30 s, because the test's controller never learns of the loss |
| The alternatives include, for each failure domain, a volume without it | At 1,000 nodes a gateway has about 11 volumes, and all use a given rack with a probability of 0.8^11, or 9%. Now none does |
| Stalls within 3 s share one round of large path probes | See below |

The times are for how long writers stall in `TestWritesStallOnceAfterTheSilentLossOfARack`, in simulated time. With all changes it is **0.55 s**.

Real processes, 5 + 30 on 3 contended cores, with an open loop of 533 parts/s and SIGSTOP for a rack:

| | Before | After |
|---|---|---|
| The slowest part, ms | 1,584; 1,605; 1,808 | 736; 924; 786; and with the controller in that rack 871; 785 |
| The rate in the second after the loss | 227; 230; 239 | 363; 286; 431; and 116; 335 |
| The rate two seconds later | 500; 426; 493 | **240; 177;** 466; and 514; 442 |

With 5 + 60 processes those cores were saturated, and the first two seconds were **worse** with the survey: 26 and 66 of 800 parts/s, against 280 and 665, in one run each. The slowest part took 3.3 s against 4.2 s.
The survey opens a connection to each node, and there 48 gateways had to share 3 cores for up to 2,300 handshakes. On separate machines each pays for its own 48.

**Path probes.** The dip 2.5 to 4 s after the loss coincides with 1,000 new connections and 115 MB of extra traffic among 28 nodes. A newly stalled peer has 32 KiB sent to every peer in use and back, in case the
[node's own link](gray-failures.md) is at fault, and a rack's nodes stall over several intervals. The survey also makes more peers count as in use. With one round the extra traffic is 55 MB, in one run each.
By arithmetic, one round costs a metadata node of 975 nodes 50 MB and up to 768 handshakes.

## Rejected

- **Probing a sample of the peers first.** The other peers would stall 0.5 s later, which is all the margin that exists before leaderships flee from a gateway with a faulty link.
- **Letting the controller omit nodes whose heartbeat is late.** It is in the lost rack one time in five, and its successor knows nothing.
- **A survey of the first 16 volumes only.** An unprobed volume would look as healthy as a confirmed one.

## What grows with the number of nodes

Measured on idle clusters of 15 metadata nodes with 10 and with 40 storage nodes, and extrapolated to 960:

| Pings, probes and heartbeats | For each storage node | At 960 |
|---|---|---|
| Packets per second, with acknowledgments | 347 | 22,000 at each metadata node |
| CPU time of a metadata node | 0.55 ms/s | 0.5 cores |
| CPU time of a storage node | 13 ms/s | 0.2 cores on a machine with 16 of them |

That is about 20 cores, so it explains only a small part of the eightfold CPU time per part at 975 nodes. The likely rest is that 9,000 agents give each of 960 gateways 9, whose parts form almost no batches.
That was not measured, nor were the first 3 s of that run. Of its 304 exclusions as slow, 195 would be the nodes of the lost rack, since `unresponsive` is such an exclusion.

## At 975 nodes

The machines are those of [the second set](main-job-of-version-6.md), with 16 storage nodes on each of 60, 9,000 agents and parts of 1 KiB. The storage machines are saturated before the fault, at about 100,000 parts/s; 74021cf7 made 65,000.
Thousands of parts per second from the power loss on, in one run each:

| Build | The first 10 s | The next 10 s | When the rack returns |
|---|---|---|---|
| Without the survey | 66, 8, 16, 9, 10, 25, 18, 13, 10, 8 | 5 to 42 | Down to 6 |
| With it | 63, 28, 59, 28, 12, 7, 18, 26, 23, 37 | 36 to 53 | Down to 27 |
| Also fewer probes of stalled disks, and no round of path probes | 46, 21, 18, 6, 11, 36, 31, 24, 49, 61 | 65 to 72 | Down to 49 |

- **The survey helps there too,** although it had hurt on 3 shared cores.
- **Probes of dead nodes were a load of their own.** A gateway knew about 40, and tried to connect to each every 150 ms. By arithmetic that is 200,000 attempts a second in the cluster; dialing was 14% of a storage node's profile. The interval now grows with the count, up to 1 s.
- **The rounds of path probes stay.** Growing the buffers for their 32 KiB was 9% of that profile, so I expected them to cause the dip. It is as long without them.
- **The dip is TLS handshakes,** 29% of the profile of its 8 s, beside the kernel's and the tunnels' work for those connections. Every gateway moves to volumes on nodes that it has never called, and 16 gateways share 4 cores.

## What stands in the way

- The stall timeout of 0.5 s, and the election of about as long, which run side by side. Only a shorter timeout would gain more.
- With at most 4 racks, every volume of 4 copies uses every rack, and so does every volume of 4+3 with 5 racks. Those writes still wait for a new volume, or store copies.
- A restarted gateway accepts connections before it has joined, and answers `503` meanwhile: 268 CreateMultipartUploads at the rack's return. Its readiness probe fails during that time.
- At 975 nodes on 75 machines, the handshakes with the members of other volumes; see above.
