# A chunk that was lost before its commit was never reported

**Found by** an independent check of the storage tier.

**Symptom.** During a slow PUT at 4+3, three holders of its first chunk lost their disks, and the member file of a fourth was truncated.
Repair ended, the PUT got 200, and the cluster stayed healthy until a client read the object.

**Cause.** Repair omits an uncommitted chunk with too few shards as an interrupted write. The sweep later found it referenced, and ignored its shard count.

**Fix.** If a sweep has listed every member and finds too few shards of a referenced chunk, the members that lack it record it as damaged, as after a failed read.
Each asks the owner range again first. The volume is degraded until the version is deleted. This needs cluster version 4; a volume that was swept before is not swept again for it.

**Cost.** One request and one query per missing shard.

**Open.** The PUT is still acknowledged, and without a read the loss shows only one to two commit floors after the write began.

**Rejected on paper.** Keeping every such chunk needed would let an ordinary interrupted write degrade its volume, and block `safe-to-stop`, for a commit floor.
Counting a truncated member as a possible holder is not enough: the first rebuilt member lacks the chunk without any known loss, so the next pass omits it.

**Tests.** `TestSweepReportsAChunkThatWasCommittedAfterItsLoss`, `TestSweepDoesNotReportAChunkWithUnreachableShards`, `TestKnownIssueChunkLostBeforeItsCommitIsReportedLate`.

## Open: a chunk without any copy

**Found by** an independent check of that fix.

**Symptom.** Two holders of a chunk with 3 copies restarted with empty disks, and the third with a truncated member file, during the PUT or after it.
`status` was healthy after 3.5 commit floors and 10 scrub intervals, until a GET got 503. The previous release does the same.

**Cause.** Sweeps and repairs see only the union of the members' inventories, which lacks the chunk. `completeTarget` confirms the repair of the truncated member
although no member is complete, which erases the only evidence of the loss.

**Left to try.** Keep the volume degraded, with advice to run `verify`, if no complete member remains. No fix was attempted: the lost chunks are unknown, so no deletion
would end that state. It needs a durable flag, and a scan of the owner ranges or an operator's command to clear it.

**Test.** `TestKnownIssueChunkWithoutAnyCopyIsNotReported`.
