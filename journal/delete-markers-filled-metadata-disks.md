# Delete markers used the last space of full metadata disks

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** With 250 MiB free, about 46,000 deletions of long keys in a versioned bucket filled all three disks. Every metadata node exited, and none could start.
- **Cause.** Leaders accepted every deletion and tag at any fill, although a delete marker frees nothing.
- **Fix.** Once a store that refuses new data is critical, the leaders of its ranges also refuse tags, and deletions that would remove no version according to their local state. Stores announce that level in their Raft batches.
- **Tests.** `TestCriticalDiskRefusesDeleteMarkersAndTags`, `TestCriticalDiskDeletesOnlyExistingUnversionedObjects`, `TestLeaderLearnsThatARequiredFollowerIsCritical`.
- **Cost.** At the critical level a versioned bucket needs version IDs to delete, and deleting an absent key is refused. One optional protocol field. No logged command changes.
- **Open.** Locks, completions, rejected requests and deletions of versions still store token records, and lifecycle rules and rollbacks add versions: `TestKnownIssueTokenRecordsUseTheLastMetadataSpace`.
  Refusing those would let locks lapse and prevent freeing space, and omitting the records would apply retries twice. A rate limit tied to free space was not tried.
- **Changed test.** `TestFullMetadataDiskRefusesWritesThenStopsAndRecovers` expected a marker with 40 MiB free, and filled the disk with tags. It now expects a marker with 240 MiB,
  its refusal and the deletion of a version with 40 MiB, and fills the disk with token records.
