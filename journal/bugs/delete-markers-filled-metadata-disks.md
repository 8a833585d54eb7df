# Delete markers used the last space of full metadata disks

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** With 250 MiB free, about 46,000 deletions of long keys in a versioned bucket filled all three disks. Every metadata node exited, and none could start.
- **Cause.** Leaders accepted every deletion and tag at any fill, although a delete marker frees nothing.
- **Fix.** Once a store that refuses new data is critical, the leaders of its ranges also refuse tags, and deletions that would remove no version according to their local state. Stores announce that level in their Raft batches.
- **Tests.** `TestCriticalDiskRefusesDeleteMarkersAndTags`, `TestCriticalDiskDeletesOnlyExistingUnversionedObjects`, `TestLeaderLearnsThatARequiredFollowerIsCritical`.
- **Cost.** At the critical level a versioned bucket needs version IDs to delete, and deleting an absent key is refused. One optional protocol field. No logged command changes.
- **Second step.** Locks, completions, rejected requests and deletions of versions still stored token records, and lifecycle rules and rollbacks added versions, until the nodes exited.
  Refusing them had been rejected, because locks could lapse and no space could be freed. But an exited node extends no lock either, and serves no read. Omitting the records would apply retries twice,
  and a rate limit only delays the end. A critical store now announces its free bytes. Under 160 MiB, which keeps the 128 MiB of a start, only deletions of versions and aborts pass. Under 32 MiB nothing does.
  One threshold would have been simpler, but a disk that another process has filled could then not be relieved by deleting. Failed preconditions turned out to bypass the check altogether.
  The system range, range maintenance, replication from another site and compactions still write. `TestLowDiskStoresNoFurtherTokenRecords`, `TestLifecycleWaitsForSpace`.
- **Changed test.** `TestFullMetadataDiskRefusesWritesThenStopsAndRecovers` expected a marker with 40 MiB free, and filled the disk with tags. It now expects a marker with 240 MiB,
  its refusal and the deletion of a version with 40 MiB, and fills the disk with bucket tags.
