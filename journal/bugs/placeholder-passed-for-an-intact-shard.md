# The placeholder of a missing shard passed for an intact one

**Found by** an independent check of the storage tier. It was a regression of `AddMissingShard`.

**Symptom.** Two members returned as old images, and a client read a version that only the third, replaced member had. That member returned during the others' slow syncs, and was deleted with the last copy.

**Cause.** One commit indexed the placeholder as an ordinary shard, and a second marked it as damaged. Inventories and listings between the two showed it as intact, so the returned member seemed surplus.

**Fix.** The index has the entry as damaged from the start. The records on disk are unchanged.

**Test.** `TestMissingShardIsNeverReportedAsIntact`.
