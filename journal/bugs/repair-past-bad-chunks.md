# Repair past bad chunks, and damage on storage disks

## Problem

A repair refused the swap while one chunk could not be rebuilt, or while no majority answered. Both rules protected the shards of
the replaced member, and both left every other chunk one failure from loss. One flipped bit in a deletion record was enough: the footer
still listed a shard whose blocks were deallocated, so it had no header, no owner, and no range that could release it.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to protect the replaced member | Refuse the swap; or swap and list it as unchecked | Swap. The list already survived failovers and kept the volume degraded. Copying back had to learn erasure codes: a stale shard goes to the member of its slot, and the rest is reconstructed. |
| How the planner learns of a skipped chunk | An error; or a result | A result. Errors share one backoff and rotation, so at 4+3 a replacement could wait behind six failing heals of 30 s each. |
| When an entry without a header may go | Never; when a majority lacks it; a placeholder on each new member | When a complete member or a majority lacks it. Rebuilt members lack a skipped chunk too, and would outvote its last trace, so the record remembers a skip. Placeholders needed a new record kind. |
| A lost deletion record | Guess its IDs from the digest; scan | Scan whenever the replay contradicts the trailer. A scan does not find deallocated shards, so no ownerless entry arises. |
| An unreadable member file | Fail the disk; treat the member as lost | Lost, with the file set aside. One bad inode on each of three nodes would otherwise fail three whole disks. |
| A replaced file | Check in the scrubber only; also before each batch | One `stat` per batch, and per 100 ms of reads. The size must be checked before the write, which would turn a truncation into a hole. |
| Deleting on a full disk | A reserve file; punch first | Punch first and acknowledge last. Another program can take a released reserve, and a disk that is already full has none. |
| Endless rewrites | Remember the overhead of the last rewrite; ignore space beyond the end of the file | The latter, which needs no state and so survives restarts. |

## Found on the way

- A disk lost all members with its `disk-identity`, at the next restart and without warning. It now has a backup, and both are checked while running.
- A small file whose every read failed was recovered as empty, and given an empty footer.
- A shard that was marked after one failed read was never tried again by a repair, even as the last copy.
- A disk that accepts writes and fails reads would be healed in place forever. Such repairs now read each shard back.

## Limits

On a full disk, scattered deletions of shards smaller than a block free nothing until their neighbors go too, because a rewrite needs space.
If every disk that held a lost chunk is erased or decommissioned, no trace remains, and only `rangestore verify` finds the loss.
