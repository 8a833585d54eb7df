# Range planning

## Problem

Replicas and leaders must be repaired, drained and balanced by count and by load, from reports that are up to a second
old, by a controller that can fail over at any step, at 15,000 ranges.

## Choices

**No stored plan.** Each pass derives the work from descriptors and node states. An interrupted change shows as a
learner or a joint configuration. Every request names a generation, so one planned from a stale report is refused: 5
of 263 changes in a loaded run with splits. A finished change stays in the projection for 1.5 s, until reports show it.
Otherwise the next pass would see the old imbalance and move a second range.

**A lost store is derived, not recorded.** A store is lost while another store is registered at its address. A
permanent list of lost stores was rejected: a node that boots once without its disk mounted could never bring the
real disk back, and if that happened to all nodes the cluster would be gone. Restart recovery already makes an old
disk safe.

**Exchanges for load.** A new cluster has 4 object ranges per node, so moving any leader breaks the count tolerance. The
balancer then exchanges a busy range for a less busy one. It shifts at most 80% of the difference, so the two stores
cannot trade places, and holds a range's rate for 5 s after a transfer, because the new leader measures from zero.

**A full pass, not incremental state.** A pass over 15,000 ranges is mostly cache misses on descriptors. The loop idles
nine times as long as a pass took, which caps it near 10% of a core. Incremental indexes were not worth their invariants.

**Reports without a leader rank last.** Ordering reports by generation and term alone has a flaw, found by reading: a
candidate that is cut off after raising its term reports "no leader" above the real leader's term. If it then dies, the
range looks unavailable and is never repaired. Such a report now replaces only its sender's own claim to lead.

**One name, one process.** Accepting the newest boot ID lets two live processes alternate. Remembering retired boot IDs
fails differently: a late heartbeat of a dead process retires the live one forever. The holder now keeps its
registration until it has been silent. A first version left a wiped node "live" for that second, with a healthy status;
now the first refused heartbeat at its address ends its liveness until it answers again.

## Measurements

One shared 32-core virtual machine, single runs. `go test -bench PlanChanges ./internal/controller/rangeplanner`, 15,000 ranges:

| Metadata nodes | One pass, balanced | Simulated time from 3 to 5 replicas, balanced | Moves, transfers |
|---|---|---|---|
| 15 | 57 ms | 87 s | 15,000, 0 |
| 200 | 44 ms | 14 s | 15,000, 284 |
| 1,000 | 58 ms | 15 s | 15,000, 1,629 |

Real processes, at a load average of 170 to 250, with ranges of at most 256 KiB:

| Event | Result |
|---|---|
| A metadata node wiped under 200 agents, 29 to 36 ranges | Healthy 2.7 s after its restart |
| From 3 to 7 nodes under that load | 5 replicas after 2.5 s; counts within 12% of the mean 3 s later |
| Whole run, with a decommission too | No request error; longest write gap 414 ms |
| Controller killed 3 times and paused twice during 1,374 requests, 916 of them bucket changes | No error; slowest 1.05 s |
| 1,000 simulated gateways with their own TLS connections | Controller's process at 0.47 to 0.57 cores, from 0.05; no failed heartbeat when it was killed |

In that last run the controller's own code took 10% of the profile. The rest is one read, one write and the
scheduler's wake-ups per heartbeat.

## Stores that refuse leadership

Under sustained bulk load, a store with a compaction backlog led the fewest ranges, so the planner kept choosing it, and about 1,200
transfers a minute failed ([scale.md](scale.md#saturation-with-flow-control)). The retry delay was per range, and such a store has a hundred others.

| Option | Verdict |
|---|---|
| Report a follower as lagging by its applied index | That also makes the range unhealthy and stops its balancing, during every burst. |
| The node reports its L0 depth | Needs a threshold, and misses a store that is behind for another reason. |
| **Count the refusals per target store** | Chosen. The refusal is the leader's own test of the applied index, and needs no new report. |

The suspension grows with the square of the count, so the occasional refusal of a busy store does not hold up balancing. In the planner's
simulation, with 6 nodes and 600 ranges, refusals in 10 minutes fell from 10,611 to at most 160, one round per minute
(`TestStoreThatIsBehindIsRarelyOfferedLeadership`). It has not been measured on a saturated cluster. The slow store is still not throttled.

## Settling

Four minutes of constant load on 15 metadata nodes caused 621 leader moves and 99 replica moves, and a burst of 400 ms split a range for good.
Under load a transfer takes 20 to 80 ms and at worst 470, part of which the range holds its commands, so moves are tail latency.

| Option | Verdict |
|---|---|
| A fixed average over 60 s instead of 3 s | Earlier prototype: 4 moves a minute instead of 14 to 18 on 7 nodes. Not taken: a split range keeps its parent's load for a minute, and its new half has the true rate. |
| **An average since the last step or split, over at most 60 s** | Chosen. A new load shows within 3 s, and noise shrinks with time. |
| A budget of moves per minute | Not built. It hides the noise instead of removing it, and may be empty when a node is overloaded. |
| Start at 30% above the mean, then continue for 15 s at the lower tolerance | Failed both simulations: a new load 25% above the mean stayed, and each episode made several moves. |
| **The lower tolerance only while the load is under 30 s old** | Chosen; it needs no state. 0 and 2 moves in the second minute on 7 nodes. |
| A move must shift 10% of the gap | Failed: a store with 100 ranges has none that large. Half a mean range's load is now enough too. |
| Weigh stores by their scheduling delay | Not built. A machine's stolen time changes within 10 to 30 s, so following it would never settle. |

The first version still made 330 leader moves in 100 s when the load restarted every 13 s with new buckets. It acted on rates that were still
rising from zero, and kept stale averages of ranges that had become idle. With both fixed, a similar series made 117.

**Splits.** A fixed 10 s of load per split would take 30 s to divide a range by 8. The leader instead sums the load above the limit, capped per window:
2 s at twice the limit, 10 s at 1.2 times. The first attempt capped the sum after subtracting the idle time, so bursts never decayed; its test caught that.

Later splits cost a load that lasts only seconds. With 128 clients on one new bucket, in phases of 2 s, DELETE did 22,200, 24,200 and 18,500 a second against 31,300,
33,000 and 27,700 for 1a5c041, and 35,000, 28,200 and 25,400 with immediate splits. So the sum was lowered to the least that a burst of 1 s cannot reach: 1.4 s at twice the limit.

**Ranges before the load.** `init` knows only three stores, so 15 nodes began with 12 object ranges, and the first seconds of load went to
splits and the replica moves that follow them. The controller now halves wide ranges at once, which gives 48. With that the split limit rose from 5,000 to 8,000
commands per second, because smaller entries cost packets. Neither change was measured alone. 48 initial ranges at the old limit gave no higher
rate (88,700 parts/s against 91,400 with 3,000 agents).
