# A stale member restores deleted parts

**Found by** an independent check of [the fix for old disk images](failed-disks-held-an-uncommitted-chunk.md#with-old-disk-images), which caused it. That fix stays, because it prevents lost data.

**Symptom.** One of 4 storage nodes with 512 MiB is down past `repair-delay`. 400 multipart objects that are younger than the commit floor are deleted, the other nodes restart, and the node returns.
It copied over 400 MiB back in 4 of 4 runs. PUTs got 507 in 2 of 2 runs with disks 83% full, once with `writes_failing` for over 60 s, and briefly in 1 of 2 at 71%. By the code, the bytes stay until the commit floor, 12 hours.

**Cause.** For a drop, `restoreBatch` restores every undecided chunk unless a member with a full history lacks it, because the record does not list disks that were omitted before cluster version 4.
A deleted PutObject is fenced, and therefore reclaimable. `discardVersionContent` writes no fences for parts, so they are undecided once their records are gone. Aborted uploads behave the same.

**Fix.** From cluster version 4, the command that removes an upload's garbage record leaves one tombstone for its upload ID, which expires after `commit-floor`.
Chunks of that upload are then reclaimable, unless they are quarantined. None can be live: the reclaimer has deleted the content, and an upload never reopens.

**Rejected.** A fence per part writes up to 10,000 records per upload. Taking a missing upload record as proof would delete bytes because of an absent record, before the commit floor.
Removing `!p.isRepairTarget` loses the last copy of a chunk whose disk was replaced before finalization.

**Cost.** One field in `RemoveGarbage`, one read per reclaimed content, and one record per reclaimed upload for `commit-floor`. Parts that are reclaimed before `upgrade finalize` can still be copied back.

**Tests.** `TestReclaimedPartsAreReclaimableBeforeTheCommitFloor` fails without the fix. `TestStaleMemberRestoresNoDeletedParts` gives that answer to repair.
`TestTombstoneDoesNotReleaseAQuarantinedPart` fails without the exception for the quarantine.
In the original case, no deleted bytes return and every PUT gets 200.
