# A failed link between its peers filled a critical metadata disk

- **Found by** an independent check of the fixes for full metadata disks. The previous release has it too.
- **Symptom.** One of three disks was critical, and the link between the other two nodes failed. PUTs filled that disk until its node exited, and then every GET got 503.
- **Cause.** `UpdateSpace` counted both peers as a quorum because it heard both, although they did not reach each other.
- **Fix.** From the critical level, a quorum counts only if one voter lists the other members in `WritableStoreIds`. A sender now lists itself too, so an empty list means the previous release, which counts as before.
  A check in the leader's `FindFullStore` was rejected: `status` and the store's other ranges would not learn of the refusal.
- **Cost.** PUTs get 507 until the link returns. In the original case the disk now keeps its 190 MiB, and all GETs succeed.
- **Tests.** `TestCriticalStoreRefusesNewDataWhileItsPeersAreDisconnected`, `TestCriticalStoreCountsPeersThatAnnounceNoWritableStores`.
