# A revived archive blob kept its volume degraded

**Found by** an independent check of repair.

**Symptom.** All storage nodes crash, and a bit flips in a deletion record of one archive member. The volume stays degraded with a blob that "has 0 of 1 required shards", and no node is safe to stop.

**Cause.** The load revives the blob, whose payload is deallocated. Only a complete member could prove it deleted, and its skip kept every member from becoming complete.

**Fix.** If all members answer and an undamaged majority lacks a blob that cannot be rebuilt, the holder reads its shard again and deletes it if the checksum is wrong.
An intact shard, or one with a read error, stays. Listings already classified such a blob as partial, so recovery loses no evidence.

**Cost.** If that majority consists of old images, the corrupt last copy of a blob no longer degrades the volume.

**Test.** `TestDamagedShardOfADeletedBlobDoesNotBlockRepair`.
