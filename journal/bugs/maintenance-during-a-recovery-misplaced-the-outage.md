# Maintenance during a recovery put surviving changes after the outage

**Found by** an independent check of [the first fix](rollback-after-a-recovery-misplaced-the-outage.md).

**Symptom.** With lifecycle rules in other buckets, a rollback to a time within the outage undid 10 to 18 of about 48 earlier delete markers, and exited with 0.

**Cause.** Surviving ranges run maintenance before the time is reconciled. One such command stored a sample from after the outage, so `extendRecoveredPeriods` found no stop after the newest sample.

**Fix.** The controller also extends the period by the sample that `recover` records in the rebuilt system range. That sample precedes every term. If the reconciled sample adds no uptime, the pass is repeated, because the system range would ignore it; simulated time showed that.

**Rejected.** A change of controller loses the sample of the first inspection, and maintenance can precede that inspection.

**Cost.** One survey of the controller's store per pass, until the time is reconciled.

**Test.** `TestMaintenanceBeforeReconciliationDoesNotMoveTheOutage`.

## Lifecycle actions were backdated

**Found by** reading that fix.

**Symptom.** At cluster version 3, a rollback to a time within the outage kept 26 of 261 delete markers that lifecycle rules had added after it.
At version 4 only a unit test showed it, for a time between the rebuild and the action.

**Cause.** An action before the reconciliation had an uptime within the period that was then extended.

**Fix.** The heartbeat response marks an unreconciled sample, and each step of lifecycle, expiry and reclamation takes its time from `GetReconciledTime`, which withholds such a sample.
The reconciliation needs no maintenance command, and the worker still reports recovered ranges. No logged command changes, so the fix also applies before `upgrade finalize`.
In the same case no action precedes the reconciliation, and the rollback undoes all 288 markers.

**Cost.** One field in the heartbeat response. Maintenance waits as long as the gateways do: about 5 s, or 30 s if a range does not answer.

**Not covered.** A metadata node of the previous release neither sends nor reads the field. That release's `recover` records no sample.

**Tests.** `TestLifecycleActionDuringARecoveryIsNotBackdated`, `TestMaintenanceWaitsForTheReconciledTime`.
