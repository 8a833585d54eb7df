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
