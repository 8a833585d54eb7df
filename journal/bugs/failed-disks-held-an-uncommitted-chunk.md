# Repair deleted the shards of a PUT in progress

**Found by** an independent check of the storage tier.

**Symptom.** A slow PUT has stored a chunk in a 4+3 volume. One sync fails on 4 of its disks, which return a minute later. The PUT then gets 200 from a healthy cluster, with 3 shards left.

**Cause.** Repair counted a failed disk as empty, so the undecided chunk looked like an interrupted write. The disks were replaced without it, and their members were dropped when they returned,
because only an unchecked member restored undecided chunks.

**Fix.** An undecided chunk is skipped, and keeps the volume degraded, if every member that lacks it has failed or is in an unknown state. Every stale member restores an undecided chunk
of which a recorded member has a shard, and an uncompared one restores all.

**Rejected.** A fence for the write needs a new command and a lookup in every commit, and would not stop a re-encoding.

**Cost.** If more disks than the parity are lost for good during such a write, the volume is degraded until the commit floor. The write can still commit, and `status` then names its version.

**Tests.** `TestFailedDisksMayHoldAChunkThatIsNotCommittedYet`, `TestReplacedDiskRestoresAChunkThatIsNotCommittedYet`. The original case passes with 9 and 12 nodes.

## With old disk images

**Found by** an independent check of that fix. A test for these forms found the third.

**Symptom.** During a slow PUT, some holders of a chunk start from old images, and the disks of the others fail and return.

1. At cluster version 3, the failed disks are replaced and then dropped. The PUT gets 200 with no copy left.
2. Without a spare disk they return in place. The PUT gets 200 with 1 of 3 copies, and `status` stays healthy.
3. The same happens to a coded chunk if a complete member survives, with too few shards for a rebuild.

**Cause.** The old images became complete by a comparison that omitted the failed disks, and then counted as proof that the write was interrupted.
The record lists such disks only from version 4, did so only if no member was complete, and a comparison in place ignored the list.

**Fix.** Only a member with a full history is evidence against an undecided chunk of a dropped or an uncompared member. Before version 4, every disk counts as uncompared for this.
A comparison withdraws the completeness of members that lack such a chunk, if it may have enough shards. A repair that gives a chunk up records the failed disks as uncompared.

**Rejected.** Withdrawing for every undecided chunk never ends for an interrupted coded write, and repeats comparisons whenever a node has missed a deletion.

**Cost.** A deleted chunk that is younger than the commit floor can be copied back if all other members have restarted; the next sweep deletes it.
Before version 4, that also makes those members compare the volume again.

**Tests.** `undecided_test.go` in `internal/storage/repair`, at both versions.

## Across `upgrade finalize`

**Found by** a test of the previous fix.

**Symptom.** The finalization runs during that PUT, between the comparison and a return in place. The old images stay without the chunk, and `status` is healthy.

**Cause.** Repair trusted the list of uncompared disks as soon as the cluster had version 4, although earlier comparisons could not write to it: the previous release exits on that field.

**Fix.** From version 4, the planner sets `tracks_uncompared_disks` when it seals a volume, which precedes every comparison. In any other volume, every disk counts as uncompared until the commit floor passes the chunk.
A node that has not received version 4 yet maintains the list of such a record too.

**Rejected.** Without the limit of the commit floor, every missed deletion in an old volume would repeat its comparisons, forever.

**Cost.** One field in the volume record. The costs before version 4 last for one more commit floor, for the volumes that were sealed by then.

**Tests.** `TestDiskThatReturnsAfterFinalizationRestoresAnUncommittedChunk`, `TestNodeWithAStaleClusterVersionRecordsUncomparedDisks`, `TestSealSetsTracksUncomparedDisksOnlyAfterFinalization`.
