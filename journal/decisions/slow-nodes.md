# Slow nodes and disks

One slow metadata node of 7 halved the write rate while `status` said "Healthy". Existing failover covered only silence, and syncs over 1 s.

## Design

| Option | Result |
|---|---|
| Each gateway judges by its shard writes | Not built. Their durations mix disk, network, queue and size, and an avoided node gets no writes that could show its recovery. |
| Round trips of Raft heartbeats | Not built. They cover only metadata nodes. |
| The controller judges by heartbeats alone | Not built. It is one observer, and cannot tell its own slowness from everybody's. |
| Heartbeats select suspects, and up to 5 peers probe them | Chosen. A healthy cluster sends no extra message, and a slow controller is found too. |

Disks report their own sync latency. An excluded storage disk syncs one block each 500 ms, so that it returns on evidence and not after a timeout.

An exclusion is only a preference, so a wrong one costs capacity and never availability. It is not replicated, since the slow node may lead the
system range: each node repeats its own exclusion in its heartbeats, and a new controller adopts it. The first version would have adopted a stale
one from a restarted node, so exclusions now name the boot.

Gateways that avoid a stalled node can get a volume with fewer copies. Exclusions must not, so they do not use that path: the planner opens further
volumes without the slow disk, and keeps the others open as a fallback.

## Measurements

7 metadata and 12 storage machines of 4 cores, with tunneled networking; machine speeds differ by up to a factor of 2. One run per build, with the
faults in this order, each for 27 s. One machine ran 300 agents with 4 KiB parts. Another ran 16, and measured the p99 of listing / restore / catalog
lag in ms. Rates are the gateways' totals. All figures cover 14 s that begin 10 to 12 s after the fault. No client used the gateway of the delayed or
paused storage node, as behind a load balancer. No request failed.

| Condition | Before: parts/s | p99 | After: parts/s | p99 | Excluded after |
|---|---|---|---|---|---|
| None | 11,300 | 23 / 34 / 73 | 13,200 | 19 / 27 / 75 | |
| Controller's node: 150 ms of delay, 3% loss | 7,900 | 1,087 / 524 / 85 | 13,900 | 19 / 24 / 67 | 3.3 s |
| Metadata disk at 30 operations/s | 8,000 | 18 / 27 / 72 | 13,700 | 22 / 23 / 64 | About 2 to 4 s |
| Metadata node paused | 11,300 | 22 / 30 / 85 | 13,500 | 20 / 24 / 79 | About 2 to 4 s |
| ... across its resumption | 11,000 | 21 / 27 / 82 | 12,900 | 24 / 32 / 100 | |
| Storage node: 150 ms of delay, 3% loss | 7,700 | 24 / 53 / 455 | 11,600 | 22 / 25 / 69 | 3.3 s |
| Storage disk at 30 operations/s | 10,600 | 23 / 28 / 834 | 11,800 | 24 / 27 / 87 | 2.3 s |
| Storage node paused | 12,700 | 20 / 26 / 79 | 10,700 | 30 / 39 / 115 | 2.3 s |
| ... across its resumption | 11,800 | 21 / 24 / 81 | 10,900 | 25 / 30 / 111 | |

- The rate without a fault drifted: between 10,400 and 11,800 before, and between 14,300 and 10,900 after. Against the 11 s around the end of the same
  fault, the rates after the change are 97, 102, 105, 92, 99 and 99%. Against the first row, the three storage faults are at 88, 89 and 81%. The cause
  of the drift was not traced; the rate did not rise when the paused storage node resumed.
- Each fault caused one exclusion, which ended about 10 s after the fault. `status` omitted the slow controller for 1 to 2 s while its successor started.
- The 16 agents use few ranges, and evidently none that the slow metadata disk led: the first build met the limits there while it lost 29% of its rate.
- A pause met the limits before the change too, and no stall at the resumption was reproduced. The requests in flight when a leader pauses still wait
  0.4 to 0.6 s for the failover.
- Nothing was excluded under 10,000 agents (48,000 parts/s), at 1 GiB/s of 8 MiB parts, or with every storage disk at 300 operations/s.
- With 8 MiB parts, a disk at 30 operations/s was excluded after 2 s. That run has no valid rate: the cluster ran out of space.

A disk that is slow only for reads is not detected. Hedged reads bound its effect.

## Three slow nodes of 75

60 + 15 machines of 4 cores, dd798b0, 3,000 agents. The three faults began within 0.5 s and lasted 27 s. Figures cover 15 s that begin about 10 s after them. The gates are the worst p99
of 15 drivers that ran 150 of the agents for only those seconds. The rate is the gateways' requests, against about 10 s before the faults. No client used the gateway of the delayed or paused storage node.

| Disk at 30 operations/s | 150 ms of delay, 3% loss | Pause | Rate | Gates in ms | Median driver |
|---|---|---|---|---|---|
| Storage | Metadata | Storage | 106% | 64 / 87 / 191 | 47 / 56 / 109 |
| Metadata | Storage | Metadata | **77%** | **122 / 143** / 446 | 90 / 103 / 280 |
| The same nodes, in a new cluster | | | 104% | 59 / 63 / 162 | 45 / 52 / 118 |
| Metadata | Metadata | Metadata | **84%** | **104 / 108 / 669** | 50 / 61 / 119 |

`status` named all three nodes within 5 s each time. No request failed, no answer was wrong, and the slowest request took 2.3 s.

- In the second row, the hosts took 56%, 26% and 25% of the CPU time of three other metadata machines; in the third, at most 12%. The last status that we read
  did not list these as slow. A range that has lost two replicas needs all three others, so it cannot avoid such a node. The sampled driver's median latency fell, and its p99 doubled.
- In the last row, a range with a replica on each of the three nodes has no majority without a slow one. Random placement gives 0.9 such ranges among 42, which fits the
  normal median driver and the slowest request of 656 ms. We did not confirm that one existed.
- Without any fault, the rate also varies by 20% within a minute. The first seconds of one load missed the gates too, at 80 / 122 / 1,780.

Neither miss comes from late detection, so nothing was changed. Not built: replacing a slow replica in a range that lacks a fast majority, and excluding a node for its scheduling delay.
