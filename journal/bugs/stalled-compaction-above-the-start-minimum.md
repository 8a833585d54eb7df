# A metadata node exited again with the free space that its message asked for

**Found by** a review of the limits for a full disk, and confirmed by a test of the engine. No write was lost.

**Symptom.** With 128 to 144 MiB free, the node started but ran no compaction. Once L0 stopped writes, it exited and asked for 128 MiB, after each start.

**Cause.** Compactions left 144 MiB free, so that a restart fits, even when the only alternative was to exit.

**Fix.** While writes wait for L0, a compaction leaves only 16 MiB. The node exits if that one does not fit, and says that it may need more than the minimum.

**Test.** `TestStalledWritesResumeWithTheMinimumSpace`. `TestWritesThatWaitForADeferredCompactionHaltTheEngine` expected the exit at 128 MiB, and now gives compactions 1 MiB.

**Cost.** Writes stall up to 2 s for the retry. A crash or exit during such a compaction can leave less than 128 MiB, and the next start then needs more space.
