# An archive volume stayed degraded after crashes on full disks

- **Found by** an independent check that killed all storage nodes during deletions on disks with no free block. No object was lost. The run was not reduced, and was not repeated after the fix.
- **Cause.** On such a disk a deletion deallocates its shards before its record is durable. After a crash the footer lists a shard without a header, and the archive's collector,
  which finds blobs by their headers, cannot repeat the deletion. Repair removes the entry only if a complete member or a majority lacks it.
- **Fix.** When a listing of a sealed archive member finds a header that reads as zeros, the member rebuilds its index by a scan, and reports lost records. Repair restores those that
  other members have. Object volumes keep such entries: their deletions are repeated, and the entry may be the only sign of a loss. The audits notice a lost blob.
- **Rejected.** Removing every archive shard whose header no member can read: seconds of read errors on all members look the same.
- **Cost.** One scan of the member.
- **Tests.** `TestCrashDuringADeletionOnAFullDiskLeavesNoArchiveShardWithoutAHeader`, `TestArchiveShardWithAnUnreadableHeaderStaysListed`, `TestDeallocatedShardsAreRestoredOrDropped`.
