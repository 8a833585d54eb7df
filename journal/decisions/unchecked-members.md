# Replacing a member when no survivor is known to be complete

## Problem

Members A and B return as old images while C, which has the newer chunks, is away. A and B are a majority and agree, so repair
replaced C from them, and the status was healthy until C returned. `TestVolumeIsDegradedUntilItsOnlyCurrentMemberIsChecked` reproduced it.

The storage nodes cannot tell this from a power loss after which C does not boot: in both cases A and B have new boots, equal
inventories and valid checksums. An image is a state that the disk really had, so nothing on the disk can mark it as old.
Only C, or the part records, know of the newer chunks.

## Options

| Option | Verdict |
|---|---|
| Refuse the swap | After an ordinary power loss, every chunk would stay one copy short until an operator acts. |
| A shard count or digest in the volume record | Deletions change it, and an open volume would need a metadata write per chunk. |
| Scan the part records for the volume | Decides every case, but they have no index by volume: all ranges would be read, some 40 billion records. An index adds a write to every `CommitPart`. |
| **Swap, and keep the replaced member in the record as unchecked** | Chosen. Repair is not delayed, and `healthy` waits for the one disk that could contradict it. |

## The rule

A member is known to be complete during one boot of its node: it was opened in that boot, or compared with all members or with a
complete one. The planner sends those boot IDs with a repair. After the listing the worker asks for the boot again, because the planner
learns of a restart a heartbeat late. Without such a member, the compare-and-set that swaps an unreachable member also lists it as
unchecked, so a controller failover cannot forget it.

Three changes keep false alarms rare:

- A comparison with a complete member is final, even if others are offline. It used to be provisional, so a rolling restart beside a dead
  node would have left no complete member.
- The planner records a disk's comparison again after a repair. A repair in place withdraws it, and it stayed withdrawn for up to 24 hours,
  so the next controller knew no complete member on that disk.
- A new controller replaces an offline member only after it has asked the other disks for their comparisons. The first version did not
  wait, and `TestHealedMembersAreKnownToBeCompleteAfterFailover` found a single failure that never became healthy.

The cost: when a node stays down after a restart of the whole cluster, the status is unhealthy until the node is started or decommissioned.

## Drops that lost a last copy

A review found three, and a test reproduced each:

- Any listing error on a damaged stale member counted as "no shard can be read". A member whose load fails with `EMFILE` is reported as damaged,
  so it was dropped unread. Separating permanent from transient errors left no permanent one: corrupt content loads and lists as damaged shards,
  a missing file is `NoSuchMember`, a device error fails the disk, and a newer format is readable after an upgrade. Every error now keeps the member.
- A shard that was marked as damaged was never copied, although one `EIO` sets the mark. It is now read again.
- A repair dropped its target's member of another slot without a comparison unless it was unchecked. When the member that had taken over that
  slot was lost too, the drop removed a shard that a chunk needed.

## What remains undecidable

If every member is old, erased, failed or decommissioned, no disk can contradict the others, and the status is healthy. That is a failure
of all replicas, where P1 covers a minority. Only the scan above could find it, and `rangestore verify` is that scan for one bucket.
