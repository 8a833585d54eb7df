# Re-encoding copies

An outage that leaves no coded volume stores large chunks as 4 copies, where 4+3 needs 1.75. With locks of seven years, that space
never came back. Re-encoding is also the first operation that deletes bytes of a locked version, so its design started from the deletions.

## What makes it hard

A chunk's key derives from its write ID, so the new shards keep that ID, and need no key. But the sweeper relies on two facts about a write
ID: it commits with one address only, and never after the commit floor. A `RECLAIMABLE` answer is therefore permanent, and the deletion
that follows it may arrive at any later time. Re-encoding breaks both facts, and must keep the answer permanent.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Change the code in the volume's record, and no object metadata | Old and new members have the same name on a disk, and 4 + 7 members do not fit 8 nodes. Small chunks share the volume. |
| Write to the gateways' coded volumes, after a command that announces the attempt | Copies usually follow an abandoned attempt on one of those volumes, with the same chunk ID. Its deletion may already be on its way. It also costs two commands per chunk. |
| Put the attempt's start into the shard header | The same collision. |
| Repair writes into a sealed volume | Repair lists sealed members because they accept nothing more. It would swap in a member that lacks the later chunks. |
| Fill the members first, and create the record afterward | A member with shards and no record is kept forever, so a crash leaks. |
| **A new volume for each attempt, with the attempt's start in its record** | |

## The design

The target's `reencoding_uptime_us` does for its chunks what the start of a write ID does for a write. `MoveChunk` is refused once the
range's floor has passed it, and until then `CheckChunks` calls nothing in that volume reclaimable. No record is needed for an attempt in progress.

| Event | Outcome |
|---|---|
| The worker crashes before the move | The shards are orphans, and are swept after the floor. |
| The move is delayed past the sweep, or duplicated | The floor refuses it; a duplicate finds the target and changes nothing. |
| A member of the target fails | It is sealed, and refuses further shards. Those that every member has are undecided, so repair rebuilds them. |
| The version is deleted, the upload aborted, or the part replaced, first | `Conflict`. A move under a garbage record would escape a reclaimer that has read the addresses. |
| Complete or a split | The move reads the part wherever it is, and writes it to the part log, its pack or its own record. |
| The move commits | A garbage record, named by a digest of the old address, owns the copies, and keeps the sweeper from them during the reclaim delay. |
| A majority is rolled back | Within the reclaim delay, the part refers to its copies again. A longer rollback is noticed by the witnesses; see below. |
| A download outlasts the reclaim delay | After a failed read, the gateway reads the part records again. |

The last row was not in the first design. The reclaim delay had only to cover downloads of deleted versions, and a live version of 5 GiB at
1 MB/s takes 90 minutes.

One loss is new, and lies beyond the failure of a minority. If an operator accepts the loss of a rollback that undoes a move whose copies
are gone, an old version becomes unreadable. The remedy in `status` says so. The target's shards are kept if its start is in a quarantine,
but the settled uptime does not wait for re-encodings, and nothing links such shards again.

## Finding the chunks

Listing every replicated volume would repeat the sweep's work for the many that hold only small chunks. The sweep alone would find copies
only after the commit floor, 12 hours. So gateways report the volumes that they send large chunks to, sealing stores that in the record, and
the sweep covers lost reports: those of a crashed gateway, or of a controller that failed before the seal.

A scan precedes each move, so that no empty target opens. Only a scan that finds neither referenced nor undecided large chunks clears the flag,
because the chunks of a long PUT are undecided until its last byte.

## Tests

Each of these removals makes a deterministic test fail: the floor check of the move, its garbage check, either `UNDECIDED` rule, the part log
case, the pack case, passing the start in `CheckChunks`, the refusal by sealed members, and the gateway's second read.

The fault scenario first killed 1 of 8 nodes, and got no copies: for every node, a coded volume without it stays open. It takes 2.

## Left

One task runs per 8 nodes, with up to 8 chunks in progress. Neither its rate nor its effect on clients was measured.
Chunks in a narrower code, such as 2+3, are not re-encoded.
