# The move of a member discarded the report of its torn shard

**Found by** an independent check of the fix in [chunk-lost-before-its-commit-was-not-reported.md](chunk-lost-before-its-commit-was-not-reported.md).

**Symptom.** Two of a chunk's 3 holders lost their disks, and the third had a truncated file. That node was decommissioned within 10 s of its start, or before the PUT committed.
70 s later `status` was healthy, and a GET got 503.

**Cause.** The torn header exists only in that node's memory, and a move copies only listed shards. `checkMissingShard` succeeds without an effect for a disk outside the record,
so `resolveMissingShards` forgot a chunk that it knew to be referenced.

**Fix.** If the disk has left the record, the node sends `CheckMissingShard` to the recorded members, as a reader would, and repeats that after an error.
Each asks the owner range again, and changes nothing if it has the shard. The original case is degraded in both orders.

**Cost.** One more read of the volume record per referenced chunk, and one request per member after a move. A member that does not answer delays the report until it returns or is replaced.
A node that is stopped before its next query still loses the report.

**Test.** `TestTruncatedCopyIsReportedAfterItsMemberHasMoved`.
