# Repair deleted the shards of a PUT in progress

**Found by** an independent check of the storage tier.

**Symptom.** A slow PUT has stored a chunk in a 4+3 volume. One sync fails on 4 of its disks, which return a minute later. The PUT then gets 200 from a healthy cluster, with 3 shards left.

**Cause.** Repair counted a failed disk as empty, so the undecided chunk looked like an interrupted write. The disks were replaced without it, and their members were dropped when they returned,
because only an unchecked member restored undecided chunks.

**Fix.** An undecided chunk is skipped, and keeps the volume degraded, if every member that lacks it has failed or is in an unknown state. Every stale member restores an undecided chunk
of which a recorded member has a shard, and an uncompared one restores all.

**Rejected.** A fence for the write needs a new command and a lookup in every commit, and would not stop a re-encoding. Restoring all undecided chunks from every stale member brings deleted ones back.

**Cost.** If more disks than the parity are lost for good during such a write, the volume is degraded until the commit floor. The write can still commit, and `status` then names its version.

**Tests.** `TestFailedDisksMayHoldAChunkThatIsNotCommittedYet`, `TestReplacedDiskRestoresAChunkThatIsNotCommittedYet`. The original case passes with 9 and 12 nodes.
