# A recovery with a minority of the storage nodes reused version IDs

**Found by** an independent check of the operator's tools.

**Symptom.** Two storage nodes of five had missed a recovery. A second one with only those, and `--accept-loss`, issued the first one's version IDs again.

**Cause.** It took the epoch after the highest that the answering nodes knew, and version IDs derive from the epoch.

**Fix.** Without a majority it skips 1,024 to 2,047 epochs, at random. The 20 bits of a version ID allow about 500 such recoveries.

**Test.** `TestMinorityTakesAnEpochAboveThoseThatItHasMissed`.
