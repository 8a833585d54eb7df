# An interrupted write stalls a repair before finalization (open)

**Found by** an independent check of [the fix for old disk images](failed-disks-held-an-uncommitted-chunk.md#with-old-disk-images), which caused it. That fix stays, because it prevents lost data.

**Symptom.** A gateway's host fails during a PUT, and a 4+3 chunk keeps 3 shards. After a rolling upgrade, before `upgrade finalize`, a member that lacks the chunk dies.
The volume stays degraded ("has 3 of 4 required shards and may still be committed"), and `safe-to-stop` fails on 7 of 8 survivors, in 3 of 3 runs. No object was unreadable.
Restarting or decommissioning the dead node ends it; finalizing does not. By the code, it otherwise lasts until the commit floor, 12 hours.

**Cause.** Before cluster version 4, `mayBeUncompared` is true for every disk, so `listMissingChunks` accepts only a member with a full history as evidence against the chunk. A rolling upgrade leaves none.
`mayHaveEnoughShards` counts the dead member as the fourth shard. The skip makes that member unchecked, which keeps the count at 4.

**Fix to try.** Not attempted. Let the planner report which members were compared while every recorded member answered, and accept those as evidence at version 3 too.
Accepting every compared member brings the data loss back. The evidence must also exclude old images that were compared while the chunk had too few shards to rebuild; `undecided_test.go` must keep passing.

**Test.** `TestKnownIssueInterruptedWriteStallsRepairBeforeFinalization`, with version 4 as its control.
