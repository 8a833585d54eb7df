# Three gaps beside the reference scan

A reading of [the rule for releasing disks](former-members-and-the-scan.md) left three doubts. A test on the unchanged code confirmed each.

## A failover forgot a refutation

A scan that misses a referenced chunk refutes a member, and only another scan ends that. The refutation was in the planner's memory. The node went on saying that the member
was complete: it had run since the volume opened, or its comparison was recorded. In the planner's simulator, a volume that lacked a chunk was healthy 100 ms after a failover,
once an accepted loss had removed its former member. Repair also took such a member for a complete source, which lets it discard the unread records of another.

The model had missed this for two reasons. Its nodes learned of a refutation at once, and it excused all false proofs in histories that begin under the previous release.
Now nodes learn nothing from a scan, and no slot may count toward health while it lacks chunks that a scan has missed. Without the stored slots, seed 1,878 fails.

| Option | Verdict |
|---|---|
| Withdraw the disk's recorded comparison | The next comparison finds the member's full history, and completes it again |
| Record the chunk as damaged on the member, as a sweep does | Needs a header and a request for each missing chunk, and a scan names only some |
| Clear the tracking flag, so that each term scans again | An untracked volume is healthy during that scan |
| List the current member as an uncompared former one | Works at cluster version 4, but the member still counts for `safe-to-stop`, and the previous release removes the entry after a comparison |
| `refuted_slots` in the record | Chosen. The planner and the workers already read it. It costs one write when a scan refutes a volume, and one when a scan clears it |

At cluster version 4 the field cannot be stored; the previous release has no scan, so that is no worse, and finalization scans its volumes and stores what the term knows.

The write first followed the scan, after any running task of the volume, which can take hours. I took a failover before it for a scan that never ended, and the model treats the two as one step.
That was wrong: the same scan also proves other members, their nodes record that at once, and so the reason for the scan was gone. In `TestRefutationIsStoredDuringAnotherTaskOfTheVolume` the next term
called the volume healthy and never scanned it. Now a scan writes its refutations before any of its results takes effect, beside a running task, whose own write then fails and is repeated.
If that write fails, the scan refutes in memory but proves nothing and reports no loss to accept, so its reason lasts. A record write before each scan would also cover that case
without a short false health in the next term, but it costs up to 524,288 writes a scan, and each failover would degrade all of those volumes.

## The drop of another slot's member

A repair deletes its target's member of another slot without a scan. Requiring one would deadlock when there is no other target. The direct comparison is as strong as a scan for the chunks
that the disk lists, because it asks their owner ranges. Two branches did not rest on it, and both deleted a shard that a chunk needed:

- Unread records were discarded if one member was complete and enough others were undamaged. An old image is undamaged. In a 2+1 volume with one complete member and one old image, the second shard
  of a referenced chunk was deleted. Now as many members as a read needs must be complete, and `hasUndamagedSources` is gone.
  One complete member still suffices for a repair in place: it lists every needed chunk, so the pass rebuilds or skips each before anything is discarded.
- A quarantined shard that could not be copied, because its slot's member was absent, was deleted. After a `recover` that can be a chunk of an acknowledged write. It now keeps the member, as a referenced one does.
  The repair of that one slot onto that disk waits until the shard's own slot has a member, which the same disk can become.

The model has no read errors and no quarantine, so tests on real member files cover these two.

## Quarantined chunks in unread records

If read errors hide the only copy of a quarantined chunk, a scan verifies the member without it, and the next repair discards the records. That takes old images on all other members, too.

| Option | Verdict |
|---|---|
| Discard nothing on a scan's word while any range has a quarantine | Sound, but each restart of a majority adds a quarantine that never ends. One bad block would degrade its volume for ever, and no failed disk could be released. Replacing the disk destroys the same bytes |
| The same only for volumes with quarantined bytes in their record | A sweep counts only the chunks that it can list, so it misses exactly these |
| Discard only beside a member with a full history | A restart of all nodes leaves none, with the same result as the first option |

Nothing lists quarantined chunks, so no proof can show that unread records hold none. No request can read one, and a scan verifies nothing while a recovered range holds its deletions.
At first the manual only stated the limit. [A command that ends a quarantine](end-of-a-quarantine.md) later made the first option usable.

## Wrong guesses

- I expected the drop without a scan to be the fault. The faults were its two shortcuts around the comparison.
- My first tests of the quarantined chunk never became healthy. One made the whole file unreadable, which needs a spare node. The other left the chunk referenced, and the scan rightly refused.
