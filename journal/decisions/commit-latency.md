# Where a commit spends its time

## Problem

In the main job on separate machines, the commit of a part takes several times its two round trips, while the metadata nodes are not saturated. This entry traces that time; [paced-rounds.md](paced-rounds.md) has the changes that followed.

## Method

A measurement build, "Trace the stages of a commit on an emulated network", timed each stage, and delayed every internal message by 1 ms; with the timer's granularity a round trip took about 3 ms. Five metadata nodes with 5 replicas had 4 cores each and shared one disk.
Eight storage nodes on a tmpfs shared 8 cores, and the driver had 4. 3,000 agents sent parts of 1 KiB with SDK headers. That gives a metadata node about the load that it has among 15 at 120,000 parts/s.
The build preceded "Keep the token of a new part in the part log", and the host was contended.

Separate loads differed by 30%. A later build therefore changed its switches every 500 ms within one load, and dropped the first 150 ms of each turn. That one ran only on 4 cores in all, with 500 agents.

## The trace

Means in ms, over six loads of 5 s at 35,700 to 46,600 parts/s. The metadata nodes used 2.4 to 3.0 of their 4 cores.

| Stage | Range | Floor |
|---|---|---|
| **The gateway's whole commit** | **22.7 to 39.6** | About 7 |
| Waiting for a round or a free entry | 2.0 to 5.4 | 0 |
| Replication | 9.6 to 18.8 | About 4 |
| - A message from sender to receiver, twice | 2.3 to 2.8 | 1.5 |
| - Outbox and inbox, twice | 0.7 to 1.1 | 0 |
| - Waiting for the log writer | 0.9 to 3.0 | 0 |
| - The sync | 0.9 to 3.2 | 0.9 |
| Waiting for apply | 0.5 to 0.8 | 0 |
| Apply, and sending the results | 2.6 to 3.6 | |
| The rest: both messages of the gateway, and its own scheduling | 8 to 11 | 3 |

No stage dominates. The sync time counts about three times: a command waits for the leader's write in progress, then for the follower's, and then for its own. The slowest load had the slowest syncs.
Replication exceeds the sum of its parts by 2 to 5 ms, because the third fastest follower decides. Everything else is about 15 hand-offs between goroutines, each of which waits for a processor.

A profile on 4 cores was as flat: apply 25%, compactions and flushes 14%, system calls 13%, the scheduler 8%, Raft itself about 6%.

## What was tried

| Change | Own effect | Kept |
|---|---|---|
| No rounds | Commit 37.6 to 50.0 ms, at 30,700 to 41,400 parts/s. Five nodes that sync all the time slow their shared disk, so separate disks may differ. | No |
| No rounds, and 32 entries in flight instead of 8 | The wait for an entry halves, and replication grows by as much: 40.2 to 52.1 ms | No |
| A third of the agents | 19.1 to 25.0 ms, at still 2.0 to 2.9 cores: small batches cost nearly as much CPU as large ones | |
| "Let followers apply small entries together" | On 4 cores, metadata CPU per part in eight loads: +7, -10, -6, -7, -4, -6, +1, -4%. The commit fell by 2%. A switch that cannot affect the CPU time moved it as much. | No |
| One follower applies at a time | On 4 cores: nothing beyond the noise, alone or with the previous row | No |
| Two more processors than cores | On 4 cores, one load: 18.5 against 18.8 ms | No |
| Permanent rounds of 4 ms | On 4 cores, one load: 17% less metadata CPU per part and 8% more parts, but a commit of 20.8 instead of 18.8 ms | No |

We expected the rounds and the limit of 8 entries to be the cause. Removing either made it worse.

## Next

- Repeat the last four rows with switches that alternate, on 32 cores. On 4 cores the nodes compete with the driver, so no change of priorities within a node can show.
- Not tried: followers that sync without waiting for their round, results without the 2 ms wait for their batch, and sending from the log writer without a hand-off.
- Since no stage dominates, a large gain probably needs fewer commits on a part's path, as with bulk commits of part records.
