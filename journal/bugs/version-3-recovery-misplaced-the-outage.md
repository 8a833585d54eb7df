# A recovery at cluster version 3 put surviving changes after the outage

**Found by** an independent check of [the first fix](rollback-after-a-recovery-misplaced-the-outage.md) before `upgrade finalize`.

**Symptom.** The archive stalled for 80 s before the system range was lost. After `recover`, a rollback to a time within the outage undid the delete markers that were over 60 s newer than the archive.

**Cause.** Stops end periods from cluster version 3, but `reconcileTime` extended them only from version 4.

**Fix.** It extends them at version 3 too. That changes only fields that the previous release knows.

**Cost.** The wait of up to 5 s applies at version 3 too.

**Test.** `TestSurvivingCommitsPrecedeTheOutageAtVersion3`.
