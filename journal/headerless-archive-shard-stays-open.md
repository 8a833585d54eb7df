# Open: an archive volume stays degraded after crashes on full disks

- **Found by** an independent check that killed all storage nodes during deletions on disks with no free block. No object was lost. The run was not reduced.
- **Probable cause.** On such a disk a deletion deallocates its shards before its record is durable. After a crash the footer lists a shard without a header, and the archive's collector,
  which finds blobs by their headers, cannot repeat the deletion. Repair removes the entry only if a complete member or a majority lacks it.
- **Rejected.** Removing every archive shard whose header no member can read: seconds of read errors on all members look the same.
- **Test.** `TestKnownIssueCrashDuringADeletionOnAFullDiskLeavesAShardWithoutAHeader`. Compaction in place now waits for such deletions, so it adds no further case.
