# The reference scan

## Problem

Thirteen known issues had one cause: the disks were asked whether they were complete. After a restart all members of a volume may be old images that agree, and a
failed disk cannot list what it held. Each fix added a kind of evidence (full histories, full comparisons, uncompared disks, trailer digests), and each had a
history that defeated it. Only the part records say which chunks are needed. They are keyed by object, not by volume, so asking them means reading all of them.
An earlier entry rejected that without a measurement.

## Options

| Option | Verdict |
|---|---|
| An index from volume to chunks in every range | One more record per chunk in every UploadPart, and a backfill. Not built. |
| A running digest per range and volume | The same write cost, and a split would have to scan to divide it. Not built. |
| List the members, and ask the owner ranges about each chunk, as the sweeper does | Cannot find a chunk that no member has, which is the case that matters. |
| Digests first; on a mismatch load the members' chunk IDs into memory and scan again | The number of passes grows with the mismatches, so it is not linear. It also reads shard headers, which cost seeks. Not built. |
| Digests first; on a mismatch digest only the member's chunks that the ranges confirm | Needs the cluster key for the owners, never matches while lifecycle deletes, and names no missing chunk. Not built. |
| **Digests first; on a mismatch stream the references, and look them up in the members' indexes** | Chosen: two passes at most, whatever mismatches. |

Members hold unreferenced chunks for two reasons. Deleted versions wait for their grace period, and the pass sees their part records anyway, so it sums a second digest
and a member matches with or without all of them. Orphans of crashed gateways cause lookups, but only in the volumes that were open then. Those have the highest IDs,
so the first pass keeps the lowest and highest volume ID of every 8 pages, and the second skips the rest.

## The floor

A PUT can store a chunk before the seal and commit after the page that would have had it. The commit floor refuses that, but trails by 12 hours.

| Option | Verdict |
|---|---|
| Wait for the floor | 12 hours for each drain. |
| Raise it to the present | Fails every upload in progress. |
| A set of closed volumes in each range | A new command, so not available before the finalization, and state that only grows. |
| Use the settled uptime of the time samples | It stands still while any gateway is silent, which is when repair runs. |
| **Raise it to the seal, once the live gateways have reported no older write** | Chosen. Safety rests on the floor alone; the reports only spare uploads. |

Four things were wrong in the first design, and were found by reading the code:

- **A write ID is not bounded by the cluster's uptime.** It added the gateway's whole elapsed time to its sample, while the uptime stands still without a controller. After a failover
  of 20 s, a write from before the seal could have an ID 20 s after it. No report bounds that for a silent gateway. The gateway now caps the lead at 2 s, which is above
  the usual 1.5 s. Every scan waits for those 2 s. A gateway of cluster version 4 has no cap.
- **`AdvanceFloor` is relative.** A command that the client retries for 10 s raises the floor 10 s too far, into uploads that began after the seal. An absolute field would need
  cluster version 5. So the leader builds the command from its current uptime, and the floor stays one sample behind the oldest running write.
- **Others relied on a distant floor.** Relinking after a recovery dated its moves with the present and skipped a refused one in silence; it now ignores the floor.
  A re-encoding task went on writing shards whose moves were all refused; it now ends, and the next takes a new target.
- **A deletion may not be archived yet.** A recovery would bring the reference back after the disk was released. The scan ends with an archive barrier on every range.

One slow upload from before the seal delays the scan until it ends, at most by `commit-floor`. The floor is one number for each range, so it cannot spare that upload and refuse
the older writes of a dead gateway.

## A majority

The replicas answer from different log indexes, and a page ends by count. Comparing whole pages would make a busy range retry without end. So the leader's page decides the end, the
followers read up to it, and the comparison is per volume. A volume on which they differ goes to the second pass, which takes the union of their lists. Nothing is repeated, and a damaged
replica can only add chunks.

The first pass has no filter of volumes: a request would have grown with them, while a page names only a few hundred. The second pass reads each page as digests first, for the same reason.

## Measurements

One core of an AMD EPYC, on a host that other tests kept overloaded. `BenchmarkScanReferences` reads 1 million compacted parts through an empty block cache, from the page cache; three runs:

| Parts per object | Million parts per second and core |
|---|---|
| 1 | 1.5, 2.0, 2.6 |
| 33 | 4.1, 4.1, 4.4 |
| 1,000 | 3.5, 4.0, 4.5 |

`BenchmarkScanVolumes` has the controller's side without requests: 18.2 µs and 147 bytes per volume at 100,000 volumes, and 18.7 µs and 158 bytes at a million, on 4 cores.

The rest is extrapolated, at 3.5 million parts per second. 40 billion parts take 3.2 core-hours on each replica that answers. There is one reader for each metadata node. It waits for the leader,
then for the followers, and then pauses as long again, so it gets a quarter of a core's rate. With 15 nodes the pass takes 51 minutes, and keeps 1.25 cores of each busy at 5 replicas.
A second pass over everything would read each page twice more. 12 million volumes add 2 GB and 168 million requests to members; at an assumed 1 ms each and 64 volumes at a time that is
6 minutes. After a restart each member first needs about 3 seeks. No scan of that size has run.

## What the integration changed

- **The archive barrier had no timeout.** In a simulation with a stalled archive, the volumes never became healthy again. Only the release of a disk needs the archive, so after 15 s
  the scan ends with `IsArchiveLagging`: its members count as complete, nothing is released, and it is repeated.
- **A member of the previous release was to be proven only by its digest.** That seemed good enough for the minutes of a roll, but one orphan then kept a decommission beside such nodes from
  ending. Their lookups fall back to listing the member. That lists it once per 512 chunks, so a member with very many small shards can exceed the timeout and wait for its node's upgrade.

## What it does not do

A scan stores nothing on disk. A failed request is repeated from its position, and a new controller resumes the first pass from a [checkpoint](scan-checkpoints.md).

The ranges of cluster version 4 know the floor command but not the query. So the scan works before the finalization, but waits while a range's leader or majority runs the previous release.

## Tests

`TestRandomHistories` runs the scanner against real state machines, with pages of 1 to 12 chunks. Between its requests come writes of live and paused gateways, replaced parts, completions,
deletions, moves, reclaiming, splits, failed requests and recoveries, and one replica lacks records. Afterward every pending write commits, every unarchived deletion is undone, and the complete members
must have all chunks. `TestRandomHistoriesDetectOmissions` removes 11 safeguards one at a time; each is noticed within 100 histories.

20,000 histories pass. The only failure on the way, at history 375, was the model's: it restored references in a recovery before the scan had read that range, without giving them to the state machine.

## Deleted

With the proofs of the planner and of repair went about 60 lines in the storage nodes: the reports of torn shards, and the flag of a full comparison. The proof from a member's last trailer was to go too.
It stays, because archive volumes have no part records, and it is their only way to give up unreadable blocks after all members have restarted.

## Round trips on saturated cores

In the long `TestRecoveryOfAllRanges` on 6 cores that were 90% busy, scans of 46 to 224 small ranges took 8 to 92 s. Goroutine dumps, one a second, of a scan of 304 ranges:

| Step | Duration | Bound by |
|---|---|---|
| Listing the ranges | Over 26 s | One majority query after another, of about 100 ms each |
| Raising the floors | 1 s | 64 ranges at a time |
| First pass | 23 s | 3 readers, each of which pauses as long as its query took |
| Second pass | Over 15 s | The same readers, which mostly waited for one `FindShards` request after another, one for each volume of each range |

So the time is round trips, not records. The readers of the second pass now share 64 concurrent lookups. `TestVolumesOfOneRangeAreLookedUpConcurrently` checks that on a fake clock; the gain on real processes was not measured.

The other two are left. Listing from the controller's cached bounds could run concurrently, but it takes one round trip for each range, which is little beside reading a range of the default size.
Whether the 100 ms are the run queues or followers that wait for the next heartbeat's commit index was not separated.
