# A truncated deletion record keeps a volume degraded (open)

**Found by** an independent check of repair.

**Symptom.** An object of a sealed volume with 3 copies was deleted. All storage nodes stopped, one member lost its last 4 KiB, and another holder started 12 s late.
`has no readable header` stayed in `status` for the 120 s observed, and all holders failed `safe-to-stop`. No data was lost, and `verify` exited with 0.
It also happens if 2 of 4 copies are truncated, and with c72b3e0.

**Cause.** The footer lists a shard whose record was deallocated, so no owner range can be asked. No member is known to be complete after the restart, and the first heal sees no majority
without the chunk, so it sets `HasSkippedChunks`. `isProvenAbsent` then rejects the majority because of that flag, which only this chunk keeps set.

**Tried and withdrawn.** `isProvenAbsent` accepted a majority despite the flag if all recorded members answered and none was unchecked. That ends the symptom in the test below.
But after a skip of a referenced chunk with damaged headers, two members that returned as old images made repair delete the last shard, and with it the only sign of the loss.
The current code keeps that shard. The attempt would not cover 2 of 4 copies either.

**Left to try.** Distinguish a deallocated record from a damaged one at load. A hole alone is no proof, because a file system repair can leave one too.

**Test.** `TestKnownIssueTruncatedDeletionRecordKeepsAVolumeDegraded`, which produces the index entry by damaging a header.
