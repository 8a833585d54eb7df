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
