# A drained node was refused the leaderships that only it could serve

- **Found by** an independent check of request histories.
- **Symptom.** The link between two of three racks failed while the third rack's metadata node was drained. One rack's gateways answered 503 throughout.
- **Cause.** A draining store announced a partial isolation, as a full one does, although it serves every request. The planner would also have moved the leaderships back.
- **Fix.** Only full and decommissioning stores announce that. The planner moves no leadership from a draining store that has space and all its clients to a partially isolated one.
- **Test.** `TestDrainingStoreKeepsLeadershipWhileTheOthersArePartiallyIsolated` covers the planner. The announcement was checked on real processes.
- **Cost.** A drain does not finish during such a partition, and `node_removal_blocked` says why. A leadership may pass through a drained node on its way to another.
