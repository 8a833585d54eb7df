# A chunk that was lost before its commit was never reported

**Found by** an independent check of the storage tier.

**Symptom.** During a slow PUT at 4+3, three holders of its first chunk lost their disks, and the member file of a fourth was truncated.
Repair ended, the PUT got 200, and the cluster stayed healthy until a client read the object.

**Cause.** Repair omits an uncommitted chunk with too few shards as an interrupted write. The sweep later found it referenced, and ignored its shard count.

**Fix.** If a sweep has listed every member and finds too few shards of a referenced chunk, the members that lack it record it as damaged, as after a failed read.
Each asks the owner range again first. The volume is degraded until the version is deleted. This needs cluster version 4; a volume that was swept before is not swept again for it.

**Cost.** One request and one query per missing shard.

**Second fix.** The sweep came one to two commit floors after the write began, 12 to 24 hours by default. A node now remembers each chunk that its repair has omitted,
unless a member with a full history lacks it, and asks the owner range every 10 s until it is decided. It records a referenced one as damaged, as a sweep would.
Only that answer has an effect, so an interrupted write raises no alarm, and no repair or removal waits for the query. With the default commit floor, the original case
is degraded after the PUT, and healthy again once the version is deleted. The PUT is still acknowledged: every member had synced its shard.

**Its cost.** After a crash of all members, one query per affected member and range every 10 to 60 s, for up to a commit floor. The list is in memory, and holds 32,768 chunks;
the comparison after a restart fills it again, and the sweep covers the rest.

**Rejected on paper.** Keeping every such chunk needed would let an ordinary interrupted write degrade its volume, and block `safe-to-stop`, for a commit floor.
Counting a truncated member as a possible holder is not enough: the first rebuilt member lacks the chunk without any known loss, so the next pass omits it.

**Tests.** `TestSweepReportsAChunkThatWasCommittedAfterItsLoss`, `TestSweepDoesNotReportAChunkWithUnreachableShards`, `TestChunkLostBeforeItsCommitIsReportedBeforeTheCommitFloor`.

## Partly open: a chunk without any copy

**Found by** an independent check of that fix.

**Symptom.** Two holders of a chunk with 3 copies restarted with empty disks, and the third with a truncated member file, during the PUT or after it.
`status` was healthy after 3.5 commit floors and 10 scrub intervals, until a GET got 503. The previous release does the same.

**Cause.** Sweeps and repairs see only the union of the members' inventories, which lacks the chunk. A truncation leaves the same bytes as a crash before the acknowledgment,
so the load drops the cut record as a torn write, and the member knows of no loss.

**Fix.** The header of a torn record names its owner. The load passes it to the same list, and the owner range tells the two cases apart. The original case is degraded in both orders.
Six kills of all storage nodes under PUTs and DELETEs, four of them with one node's files truncated, raised no alarm after the repair.

**Open.** A chunk whose every header is cut off has left no trace on any disk. Only the record at the cut is reported, not those behind it, and a restart before
the report can forget it. Finding these needs a scan from the metadata to the volumes, which only `verify` does: no index leads from a volume to its owners.

**Rejected on paper.** Keeping a volume degraded if no complete member remains: that is true after every restart of the whole cluster, a power failure can tear every
member's tail, and no deletion would end the state.

**Tests.** `TestTruncatedLastCopyIsReportedOnlyOnceItIsReferenced`, `TestReportedTruncatedCopyIsRebuiltFromTheOthers`, and `TestKnownIssueChunkWithoutAnyCopyIsNotReported`, which cuts inside the header.
