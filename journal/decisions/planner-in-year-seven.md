# The volume planner in year seven

## Problem

One type with 165 methods and one mutex held every volume. A change of a disk evaluated all its volumes at once, a change of the copy count or of the eligible nodes all volumes, and each tick all
open volumes and disks. No gateway got a volume until every record had loaded. With members of 8 GiB, 1,000 full nodes have 12.6 million volumes.

`BenchmarkAgedCluster` runs the planner in real time beside heartbeats and gateways. Timing single steps, as the former benchmark did, would have missed the largest idle cost.

## Results

1.58 million volumes, 4 cores of a host with a load average of 30 to 180, old and new alternating. Both have members of 62 GiB, so the table omits the gain of larger members.

| | Before, two runs | After, three runs |
|---|---|---|
| Idle cores | 1.18, 1.08 | 0.23, 0.23, 0.20 |
| Live heap, MiB | 837, 799 | 801, 799, 808 |
| Failover until a gateway has volumes, s | 14.3, 12.2 | 0.6, 0.5, 0.5 |
| Until the first rebuild, s | 15.8, 13.4 | 13.2, 10.3, 8.8 |
| Until healthy, s | 107, 101 | 57, 39, 42 |
| Loss of a rack until 8,000 rebuilds run, s | 5.0, 4.7 | 0.5, 0.5, 0.5 |
| Restart of all nodes until healthy, without the scans' own time, s | 142, 178 | 109, 100, 97 |
| Longest wait for the mutex then, s | 11.1, 16.4 | 0.20, 0.19, 0.17 |

## Each change

Single runs, with the collector at its default of 100% and not at 50% as above.

| Change | Its own gain |
|---|---|
| Members of 64 GiB | An eighth of the volumes, by arithmetic. At about 500 bytes each, nothing else reaches 2 GiB. |
| The split, with the backlog, the newest records first, inspections that start when one ends, and sampled placement | Longest wait 9.5 s to 0.18 s; first volumes 8.3 s to 0.4 s. Idle only 0.97 to 0.82 cores, and the first rebuild came later: 8.5 s to 18 s. |
| Totals of free space, computed with each heartbeat | Idle 0.82 to 0.20 cores; first rebuild 7.5 s. Every request of a gateway had visited all 36,000 disks, because none is under 85%, and the load had competed with that for the mutex. |
| A summary per node for placement, and a list of open IDs per disk | They were a third of the idle profile. No run isolates them. |
| "Allocate the planner's volumes in slabs", removed again | 6% of the heap. A collection took 1.05 s before and after, so the guess that it pays for the number of objects was wrong. |

The first guess was that the idle cost is the tick's pass over 21,000 open volumes. It was the requests.

## Design

**State, allocator, scheduler.** Each calls only the earlier ones, and the compiler enforces it, because they are separate types. They share one mutex: once no hold is long, a second one would add only
an order to get wrong. The remaining waits of 0.2 s were not analyzed; many short holds queue up then, beside the collector.

**Evaluation may lag; evidence may not.** A restarted disk must void its proofs before any decision, or `safe-to-stop` could pass on a member that is an old image. One option was to stop all work until
the pass over the disk's volumes has ended, which stalls seals for seconds. Instead each disk carries the number of its last restart, and a volume catches up whenever its evidence is read. Only the totals
lag. The status counts the backlog as degraded, and no unread disk is released while there is one.

**The newest records first.** Fetching the IDs that heartbeats report as open fails after a power loss, when there are none, and does not give the next free ID. An index of open volumes would be a new format.
So the planner finds the highest ID by bisection and loads the last 65,536. That is only an order: it reads on to the end. Until the rest has loaded it opens just enough volumes to cover each node.

**Open volumes** close at once when a disk changes. The other checks visit 512 per tick, which is all of them in a small cluster. Tracking every input of those checks as an event would have been more code for 0.02 cores.

## What remains

- **The idle figure has little margin, and is the planner's alone.** About a quarter of it is garbage collection: heartbeats allocate 17 MB/s by arithmetic, and each collection follows 24 million pointers.
  Indexes of 32 bits in place of `disk.volumes` and `volume.disks` would remove nearly all of those.
- **The heap did not shrink.** Moving the timers and retry state into a struct that only volumes with work have, and slot sets of 32 bits, would save about a quarter. `TestControllerWithManyVolumesStaysBelowItsMemoryLimit`
  will then need more records. Tombstones still cost a whole volume.
- **A scan of 524,288 volumes holds up to 430 MiB**, so a restart of all nodes takes 4 scans of 51 minutes (extrapolated). One scan for all would pass 2 GiB unless its requests are built on demand. Keeping the
  sums of finished ranges across a failover needs a stored format, and was not tried. A large cluster now waits up to 100 µs per volume for the comparisons before it scans, so that the first scan is a full one.
- **Lost chunks** are still searched in one hold of the mutex, in proportion to the volumes that have them.
