# Repair with partial writes

## Problem

A failure under load leaves chunks on some members only. With 3 of 7 disks wiped, such a chunk has fewer than 4 shards and cannot
be rebuilt. The starting rule was that it blocks the swap until its owner range calls it reclaimable, which takes the 12 hours of
the commit floor. For that long, every committed chunk in the volume would have no spare shard.

## Options

| Option | Verdict |
|---|---|
| Advance the floor early | Aborts every slow upload in the range. |
| Skip any chunk that is unreferenced now | Unsafe. One member has an old disk, three are paused, and the chunk's commit is still in flight: it looks partial, the paused members are replaced, and then it commits. `TestCodedChunkThatLooksPartialIsRestoredFromTheReplacedMembers` holds this case. |
| Skip if a sealed member lacks it | Unsafe for the same reason: that member may be the old disk. |
| Swap, and keep the former members in the record | Safe, but reads, deletions and drops would all need a second member list. |
| **Skip on either of two proofs** | Chosen. |

1. A sealed member whose process has run since the volume opened lacks the chunk. It cannot have been rolled back, so it never
   acknowledged the chunk, and a commit needs every member. This covers a dead node among running ones.
2. The intact shards and the unreachable members together are fewer than the data shards. Nothing that the swap discards could
   make the chunk readable. This covers wiped disks, even if every survivor has restarted.

Neither proof deletes anything; only the owner range's answer does. What still waits for the floor is a partial write that the
unreachable members might complete, when every member that lacks it has restarted. All other chunks are rebuilt meanwhile.

The first proof also shows that one such member's inventory is complete, so the last of 3 copies is repaired while the other two
nodes are dead. A strict majority rule would have left it as the only copy.

## Dropping a member

Reading the record and then dropping a member that it does not name is unsafe: a swap that names it may still be in flight, or
begin before a delayed drop arrives. A generation stored in each member would work, but changes the file format. Instead only a
node's own worker swaps its disks in or drops their members, under one lock, and it raises the record's generation before a drop.

## A bug found by review: the same disk in another slot

With 8 nodes and 4+3 there is one spare node, so a disk that leaves a volume is the likely target of its next repair, in another
slot. A reader with the former record, or any reader after the former disk image was restored, then decoded one slot's shard as
another's, with valid checksums. `TestShardOfAnotherSlotIsNeverUsed` reproduced the wrong bytes. Reads of coded volumes now name
the slot, and repair treats a member with another slot as lost.

## Sweep progress

A durable cursor by write ID was the first plan. It leaks: a slow gateway adds chunks behind the cursor of an open volume. Every
pass now starts at the first chunk. A digest of the inventories skips unchanged volumes, the next pass waits at least 10 times as
long as the last one took, and one bit in the record ends sweeping of a sealed volume. A volume that fills in minutes is checked
once.

## Measured

`rangestore dev` under a nightly backup load, single runs on one 32-core AMD EPYC virtual machine that other work had overloaded (load
average 100 to 280), so the times are upper bounds. `rangestore verify` passed on every bucket after each run.

| Fault | Nodes | Result |
|---|---|---|
| 3 nodes wiped under load, default commit floor and repair delay | 8 | Healthy after 9 s; 440 MiB rebuilt |
| 1 node wiped, 4 KiB parts, under load | 4 | Healthy after 18 s; 256 MiB rebuilt |
| The same, idle | 4 | Healthy after 7 s; 405 MiB rebuilt |
| A disk image 4 s old restored under load | 8 | Healthy within 1.5 s |
| 528 bits flipped on two nodes, scrub interval 5 s | 8 | Healthy after 6 s |
| Gateway killed 100 MiB into a PUT, commit floor 6 s | 8 | Stored bytes back to the former value after 11 s |
| A node added to 246 MiB | 8 + 1 | Every disk within 15% of the mean after 15 s |
| A node with 42 members decommissioned | 9 | 1 s |
| 9 rounds of 3 nodes paused, killed, wiped or rolled back, repair delay 2 s | 8 | Healthy within 3.3 s of each round |

While clients use a disk, it limits repair to 48 MiB/s, which is about 12,000 shards of 4 KiB a second.
