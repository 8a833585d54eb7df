# Reconciling recovered ranges

## Problem

Each range is recovered to its own instant, which may be hours old if the archive lagged. Other ranges, the storage disks and running gateways may be current.
Eras already handle a range that has lost its last second, but each of their rules assumes a short loss.

## What eras could not supply

| Rule of an era | Why it fails | Replacement |
|---|---|---|
| Skip 2^24 sequences | 3 minutes at 100,000 writes a second; and two recoveries from one archived state would issue the same IDs | Recovery n starts at n × 2^44. Configuration versions, bucket generations and volume generations start at its epoch. |
| Quarantine an uptime interval | If every node restarted, nobody knows the last uptime. An estimate from wall clocks would let a wrong clock erase bytes. | From the recovered commit floor, in all volumes up to an ID. It needs no clock. |
| Skip volume IDs | A surviving object range may refer to a volume whose record is lost | Adoption, below |

The mark is the command of the rebuilt range's first era, so the range never serves without it. It needs no cluster time, because the system range may be rebuilt last.
Everything else is the controller's, triggered by heartbeats, so an interrupted `recover` leaves nothing undone. Until then a marked object range answers reads and refuses writes:
it may lack an acknowledged default retention.

## The hold

A hold on every removal would stop each overwrite in an unversioned bucket, and so a catalog. A hold only in buckets with object lock would miss a bucket whose lock was enabled in the lag.
Chosen: every removal is refused, except that of the null version in a bucket without object lock. Lifecycle stops entirely, since its rules may be outdated.
That lost a null version that was locked in the lag; `check-of-archive.md` has the correction. The refusal is 403, not 503, because SDKs would retry for nothing.

An open upload may have been completed in the lag. Lifecycle skips uploads up to the recovered sequence for good, also after the hold; a client can still complete or abort them.

## Time

A recovered uptime that is behind a range only lengthens locks, but that range refuses writes whose token window it has passed, and its dates stand still.
Raising the uptime to one that was committed before is safe for old locks. It would shorten a lock that was set between the recovery and the raise.

- Raising it before the first sample deadlocks: restarted ranges need a sample before they resume and can be asked.
- Chosen: metadata nodes get samples, and gateways none, until the ranges have answered. The controller then commits the highest uptime of any range or node, and begins a new term.
  After 30 s it stops waiting for a range, so that one range cannot stop all reads. It never raises the uptime later.

## Buckets

The newest of the record and the copies becomes an ordinary pending change. A lost or half-lost deletion starts over at its freeze, which already decides
between deleting an empty bucket and keeping one that is not. So no query for emptiness, and no race with writers, was needed. A bucket without a record takes the same path under the name `recovered-ID`.
Copying names into the ranges would restore the name, but not its grants, and the name may have been reused.

After a recovery of the system range every bucket is rewritten, so that a paused former controller's command has a superseded generation.

Usage terms add up only if both sides of a split have that split at the same entry. Detecting a mismatch would need a stamp at every boundary. Instead the existing backfill
recounts each run of ranges that is connected by divided buckets. That is a background scan of most of a large cluster after a full recovery; it was not timed.

## Volumes

- A single pass over all inventories, with the volume ranges closed meanwhile, must either wait for every storage node or lose the volumes of an absent one.
- Chosen: the planner already lists every disk and finds the members that no record names. In a cluster that has had a volume range recovered, each is first offered to its record by its own node,
  under the lock and compare-and-set that repair uses. This also works for a node that returns a month later.

Member files do not store their code. The chunk size divided by the shard size gives the data shards. The parity count is that of new volumes, or the highest slot found:
a Reed-Solomon parity row does not depend on how many others exist. So no format changed. A rebuilt coded record gets a re-encoding uptime of now, since it may have been such a target.

Nodes remember that a disk was compared with its peers, but the peers were those of the lost records, so the first planner withdraws that.

## Wrong guesses

- Refusing writes where the bucket state is checked seemed to cover all of them. CommitPart reads no bucket, and was accepted against the recovered commit floor, which may be below a lost one.
- Usage looked consistent because each range is. A test with a split in the lag counted 1 object of 3.
- The term that only raises the uptime ran a volume planner, whose half-opened volumes collided with those of the next term. It now runs none.
- Adoption waited until every range answered, so one unavailable range kept the lost volumes of all others unreadable.

## Measured

A development cluster with 9 storage nodes ran `bench` with 32 agents. One storage disk was erased, and 1 to 2 s later, during its repair, all metadata disks and a second storage disk.
In two runs of three such disasters, `recover` with reconciliation took 2.8 to 5.4 s, and the cluster was healthy 3 to 8 s after it began. The first run adopted 40 members.
The second ended with `verify`, which found all versions of its 16 buckets intact.
