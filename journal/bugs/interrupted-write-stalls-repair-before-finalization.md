# An interrupted write stalls a repair before finalization

**Found by** an independent check of [the fix for old disk images](failed-disks-held-an-uncommitted-chunk.md#with-old-disk-images), which caused it. That fix stays, because it prevents lost data.

**Symptom.** A gateway's host fails during a PUT, and a 4+3 chunk keeps 3 shards. After a rolling upgrade, before `upgrade finalize`, a member that lacks the chunk dies.
The volume stays degraded ("has 3 of 4 required shards and may still be committed"), and `safe-to-stop` fails on 7 of 8 survivors, in 3 of 3 runs. No object was unreadable.
Restarting or decommissioning the dead node ends it; finalizing does not. By the code, it otherwise lasts until the commit floor, 12 hours.

**Cause.** Before cluster version 4, `mayBeUncompared` is true for every disk, so `listMissingChunks` accepts only a member with a full history as evidence against the chunk. A rolling upgrade leaves none.
`mayHaveEnoughShards` counts the dead member as the fourth shard. The skip makes that member unchecked, which keeps the count at 4.

**Fix.** A member remembers until its next restart or loss that it was compared with all recorded members, none of them damaged or unchecked. A chunk that it lacks had too few shards among all of them,
so a member that dies later cannot add the missing one. That evidence is ignored if the members that answer have enough shards, because one may have been an old image during the comparison.
It only ends the skip. The drop of a stale member does not use it, and still copies undecided chunks back.

**Rejected.** Accepting every compared member brings the data loss back. Evidence in the planner would be lost with each change of controller.

**Cost.** One field in each of two storage messages, which the previous release ignores.

**Remaining.** By the code, the stall stays if every member that lacks the chunk has restarted while another member was absent or damaged, and was not compared again.
Before version 4, no stored state distinguishes those members from old images, so the dead one may hold the fourth shard of a write that can still commit.
`TestKnownIssueInterruptedWriteStallsRepairWithoutAFullComparison` shows this.

**Tests.** `TestInterruptedWriteDoesNotStallARepairAfterARollingRestart`, which now runs the comparisons that its predecessor only claimed in the request, and `TestFullComparisonOfOldImagesIsNoEvidenceAgainstAReadableChunk`.
The original case passes, with all 8 survivors safe to stop.
