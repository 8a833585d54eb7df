# Liveness under overload

Overload started elections and "rebuilt" members, and a bulk load stalled ranges. All figures are single runs on a shared machine with a load
average of 35 to 150 on 32 cores, so counts of events mean more than rates.

## Causes

| Symptom | Cause |
|---|---|
| Stores take each other for dead | Go runs a timer's goroutine next, but one that the network wakes last. Ticks kept their pace while heartbeats waited in the run queue. |
| Votes and appends wait | All scheduler workers could be applying other ranges. |
| Heartbeats are refused or late | They shared the handler limit, the store's request limit and the readers with clients, and read Pebble's metrics and every Prometheus collector. |
| Slow requests multiply | While the leader held a request, the client asked followers up to 25 times a second. |
| "rebuilt volume member" | Rebalancing moves logged the same message. Also, a gateway that avoided two of four starved nodes got a volume with two copies, whose third was built later. |

## Options for failure detection

| Option | Verdict |
|---|---|
| Longer fixed timeouts | Breaks the 2 s failover. |
| Timeouts from observed round trips | Cannot tell a starved observer from a slow peer, and a pause raises them. Not built. |
| A thread with a higher priority | Go offers none to goroutines. |
| **Count timeouts in time for which the process was scheduled, and announce the delay** | Chosen. The second largest of 20 samples ignores one pause. |

The key lease cannot be stretched. Instead a starved node's heartbeat may take 4 s, and its requests wait while the lease is 1.5 to 3.5 s old.

## Flow control

Waiting until a follower has caught up would itself stall a range, so a lagging follower earns one entry of a burst for every two that it applies.
The follower reports its own backlog, because the leader's view also includes network and log delay, and a distant minority must pace nothing.
A store below a quarter of the leader's peak apply rate is ignored for the same reason. Apply takes a permit, which keeps two workers free
and lets a deep L0 shift CPU time to compactions.

## Results

| Run | Before | After |
|---|---|---|
| 3 + 4 nodes on one core, 8,000 clients, 2 s timeout | 17 nodes avoided, 4 members rebuilt or moved | 1 and 0, in two runs; no election or expired lease |
| The same with 3,000 clients of DeleteObjects | Not run | 0 avoided, 0 rebuilt, 1 moved; no election or expired lease |
| 990,000 versions into 48 ranges, 3 nodes on 2 cores, one beside a busy loop, another killed after 20 s: slowest batch | 4.3 s at 16,600/s | 2.0 s at 18,300/s |
| Every goroutine delayed by 700 ms | Stores are taken for dead | None is |
| Longest write gap over kills, pauses and partitions (`TestManifest`) | Not run | 0.9 s |

The slowest batch of the load ended before the kill. That load was too short for a backlog or a deep L0: nothing was throttled up to the last
scrape, so **pacing and the L0 rule are unit-tested only**. The 10-minute load on separate machines has not been repeated.

## What still fails

Three simulated clusters with their clients on 2 cores under the race detector still make no progress. Stores changed their liveness 2 to 6 times per
cluster in 2 minutes, against 318 to 4,362 times in 4.6 minutes before (with `GOMAXPROCS=12`), but key leases expire. A dump had 1,989 runnable goroutines:
about 480 were clients that dialed, and 630 were HTTP connections about to read. The clients arrive at a fixed rate and share the nodes' run queue,
so refusing them frees little. A gateway with that many ready connections would lose its lease in the same way; a bound on the connections that are
read at once was not tried.
