# A repair deleted a needed former member that had a read error

**Found by** an independent check with disk faults; the variants by a review of every deletion in repair.

**Symptom.** A 4+3 chunk had three damaged shards. The replaced holder of a fourth returned as the only target for another slot, while one block of its shard failed for 25 s.
The repair deleted its file, and a locked version was lost.

**Cause.** A former member on the target of a repair was kept only for intact shards, and a failed read looked like a wrong checksum. Likewise, a former member was dropped
with a read error in the only header of a chunk unless it was unchecked, and with unread records although too few of the other members were undamaged.

**Fix.** The read of a stale shard tells a read error from a wrong checksum. The member is kept in all three cases.

**Cost.** A permanent read error in such a shard keeps that disk from being the volume's repair target until the version is deleted or the disk is replaced.

**Tests.** `TestRepairKeepsTheTargetsMemberWhileANeededShardHasAReadError`, `TestReplacedMemberWithAReadErrorInTheHeaderOfALastCopyIsKept`,
`TestRepairKeepsTheTargetsUnreadableMemberWhileTheOthersAreDamaged`, and for the opposite `TestShardWithAWrongChecksumDoesNotBlockTheOnlyRepairTarget`.
