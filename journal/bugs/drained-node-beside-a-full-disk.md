# A drain gave leaderships to a full metadata disk

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** With one full and one drained node, every PUT got `InsufficientStorage` while the third was down. While the third was partially isolated, leaderships cycled and half of the PUTs failed,
  a regression of [an earlier fix](drained-node-in-a-partial-partition.md).
- **Cause.** The planner preferred a full store to a draining one, although only the latter accepts writes.
- **Fix.** A draining store with space keeps its leaderships from a full one, and takes them from it if no active store can. Neither applies if the full store refuses new data under any leader, so drains finish in a full cluster.
- **Tests.** `TestDrainingStoreLeadsInsteadOfAFullOne`, `TestDrainGivesAFullStoreOnlyRangesThatRefuseNewDataAnyway`.
- **Cost.** Such a drain stays blocked until an active node with space can lead.
