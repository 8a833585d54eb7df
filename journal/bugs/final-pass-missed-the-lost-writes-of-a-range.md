# The final pass of an import missed the lost writes of a range

**Found by** an independent tester of [the same fix for a secondary](secondary-does-not-scan-after-losing-a-page.md), by reading. A test on the real state machines then reproduced it.

**Symptom.** A range loses its last writes during the final pass, as on disks that ignore fsync. The pass ended without a skip, and the bucket accepted writes without those versions.
Only the reread listed them, as late writes of the source. With `--skip-reread` nothing did.

**Cause.** An import did not count its changes, and learned only of a recovery.

**Fix.** Each pass counts its changes as a secondary does, and names its skipped versions as omitted. Once the final pass is archived, the controller compares the counts, and repeats the pass if they differ.

**Rejected.** Repeating the final pass until it finds no difference would double the time of every cutover.

**Cost.** One query for each range at the start of a pass, and one more before the cutover.

**Tests.** `TestFinalPassIsRepeatedAfterARangeHasLostItsWrites` and `TestImportRepeatsAFinalPassAfterALossOfChanges`. `TestImportEndsWithTheSourcesHistory` now also requires that no loss is reported.
