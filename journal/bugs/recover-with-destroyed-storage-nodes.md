# `recover` waited for the storage nodes that it was told are destroyed

- **Found by** an independent check of the tier lease. With 2 of 3 storage nodes erased, `recover --accept-loss --destroyed-storage-nodes` rebuilt the ranges, and failed with `storage_quorum_lost`.
- **Cause.** The statement reached only the round of fences, and not the lease of the rebuilt tier.
- **Fix.** Once no range needs a rebuild, `recover` passes it to the metadata nodes. It confirms no disk.
- **Cost.** None.
- **Test.** `TestRecoverPassesDestroyedStorageNodesToTheRebuiltTier`.
