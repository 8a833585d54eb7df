# After a fork, the volume range could keep the abandoned history

**Found by** a failure of `TestRemediesForALateWitness` on a loaded host.

**Symptom.** After `recover --accept-loss`, a volume whose members no disk had stayed degraded for good.

**Cause.** Of two histories, the volume range takes the one with the later archive time. The logs suggest that the second had been suspended before its first
archive write, so it had no time, and lost to the longer one.

**Fix.** A history that is on a surviving disk, and of which the archive has nothing after the fork, counts as the last.

**Test.** `TestVolumeRangeKeepsASurvivingHistoryThatWasNotArchivedYet`. The original failure was seen once; after the fix its test passed 20 of 20 runs on a loaded host.
