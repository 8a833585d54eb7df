# `recover` failed without a remedy beside erased storage nodes

**Found by** an independent check of the tier lease.

**Symptom.** With 2 of 4 storage nodes erased and running, every round failed at the fence.

**Cause.** An erased node counted toward the majority, but stores no fence.

**Fix.** It counts as absent, so `recover` names `--accept-loss` and then `--destroyed-storage-nodes`. It is not taken for destroyed, since its former host may run behind a partition.

**Test.** `TestErasedStorageNodesHoldNoFence`. **Cost.** None.
