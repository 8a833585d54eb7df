# After a recovery, a stale member restores deleted parts for good

Fixed from cluster version 5 for deletions after the recovery; see the last section. It leaks space, and loses no data.

**Found by** an independent check of the operator's tools. The previous release has it too.

**Symptom.** 60 multipart objects of 1 MiB are written within `commit-floor` before a `recover` that loses nothing. After `range resume-deletions`, one of 4 storage nodes is down past `repair-delay`,
45 objects are deleted and reclaimed, and the node returns. Stored bytes rise from 45 MiB to between 132 and 144 MiB, in 3 of 3 runs, and are unchanged 70 s later, with a `commit-floor` of 30 s.
`status` is healthy, and counts the chunks as quarantined. Without the recovery, 45 MiB remain. One run with PutObject did not leak; the code exempts its chunks only until the commit floor passes them.

**Cause.** A recovered range quarantines the writes that began after its recovered commit floor, in the volumes that existed at the recovery.
`getWriteState` reports every such chunk without a part or garbage record as quarantined, once the floor has passed it. A reclaimed part looks like one whose commit was lost.
`restoreBatch` copies quarantined chunks from a stale member, which may hold their last copy, and the sweep keeps them.

**The quarantine has no end.** `range resume-deletions` ends only the hold on deletions: it clears `HoldsDeletions`, which `isQuarantined` does not read.
The quarantine is bounded by a volume ID, not by a time. No command or timer clears it, and a second recovery widens it. The manual promises that the bytes of lost writes are kept, and names no end.
So the space is never freed. The leak is at most the writes that the quarantine covers.

**Options.** These were judged from the code. The last was built later.

| Option | Objection |
|---|---|
| Let the upload's tombstone override the quarantine | Lost commands may have committed another part and completed the upload; see `TestTombstoneDoesNotReleaseAQuarantinedPart`. The tombstone also expires, and the node can return later. |
| Restore no quarantined chunk that all present members lack | The stale member may have the last copy of a lost write, which its drop would delete. |
| End the quarantine at `range resume-deletions` | That command would erase the bytes of acknowledged, lost writes. |
| Keep a permanent record of each write ID that is reclaimed inside a quarantine | This looks safe, and is the fix to try. It needs a new record kind, up to 10,000 IDs per upload, and a new rule that deletes bytes, so it needs fault tests of its own. |

**The fix.** `RemoveGarbage` leaves an empty record for each write of the garbage that lies in a quarantine, and such a write is reclaimable. That deletes only
chunks whose deletion every member has acknowledged before. A part that only lost commands committed has no garbage record, so it gets no mark and stays.

- The token column was the first choice. But its expiry rewrites a window only once a third has expired, so permanent records would keep their neighbors forever.
- A column of its own would have changed snapshots, checksums and archives for an empty record. The mark has the key of an offset index instead, under the write ID.
- A page of the reference scan counted only parts, so a run of marks made it unbounded. It now counts contents too.
- Waiting for the former members does not replace the mark: a scan releases a dead node's members, and the node can return after that.

**What remains.** A write that was reclaimed *before* the recovery has no mark, because no quarantine existed yet. Marking every reclaimed write until the commit floor
would add a record per part to each deletion of a young object. Shards that a re-encoding wrote during the quarantine are judged by the re-encoding's start, which
the range does not store. Both need a node that missed the deletion.

**Tests.** `TestReclaimedWritesLeaveTheQuarantine` covers a PUT, a replaced part and a completed upload. What remains is freed by [the end of the quarantine](../decisions/end-of-a-quarantine.md), which was added later.
