# A stale member restores deleted parts (open)

**Found by** an independent check of [the fix for old disk images](failed-disks-held-an-uncommitted-chunk.md#with-old-disk-images), which caused it. That fix stays, because it prevents lost data.

**Symptom.** One of 4 storage nodes with 512 MiB is down past `repair-delay`. 400 multipart objects that are younger than the commit floor are deleted, the other nodes restart, and the node returns.
It copied over 400 MiB back in 4 of 4 runs. PUTs got 507 in 2 of 2 runs with disks 83% full, once with `writes_failing` for over 60 s, and briefly in 1 of 2 at 71%. By the code, the bytes stay until the commit floor, 12 hours.

**Cause.** For a drop, `restoreBatch` restores every undecided chunk unless a member with a full history lacks it, because the record does not list disks that were omitted before cluster version 4.
A deleted PutObject is fenced, and therefore reclaimable. `discardVersionContent` writes no fences for parts, so they are undecided once their records are gone. Aborted uploads probably behave the same; that was not run.

**Fix to try.** Not attempted. Fence each part's write ID when the reclaimer deletes its record. That changes apply, so it needs `clusterversion.Fourth` and a new field, and must keep the outcome of a repeated UploadPart.
It costs one record per part until the commit floor. Removing `!p.isRepairTarget` instead loses the last copy of a chunk whose disk was replaced before finalization.

**Test.** `TestKnownIssueStaleMemberRestoresDeletedParts`. Its metadata is a mock that reports the deleted part as undecided, so a fix in `objectstate` must update the mock and add its own test.
