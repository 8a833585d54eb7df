# Maintenance during a recovery put surviving changes after the outage

**Found by** an independent check of [the first fix](rollback-after-a-recovery-misplaced-the-outage.md).

**Symptom.** With lifecycle rules in other buckets, a rollback to a time within the outage undid 10 to 18 of about 48 earlier delete markers, and exited with 0.

**Cause.** Surviving ranges run maintenance before the time is reconciled. One such command stored a sample from after the outage, so `extendRecoveredPeriods` found no stop after the newest sample.

**Fix.** The controller also extends the period by the sample that `recover` records in the rebuilt system range. That sample precedes every term. If the reconciled sample adds no uptime, the pass is repeated, because the system range would ignore it; simulated time showed that.

**Rejected.** A change of controller loses the sample of the first inspection, and maintenance can precede that inspection.

**Cost.** One survey of the controller's store per pass, until the time is reconciled.

**Not covered,** by reading: a lifecycle action before the reconciliation can fall in the extended period. A rollback to a time between the rebuild and that action then keeps it, and at cluster version 3 so does one to a time within the outage. No client writes in that interval. The previous release's `recover` records no sample.

**To try.** A field in the heartbeat response that suspends maintenance until the time is reconciled.

**Tests.** `TestMaintenanceBeforeReconciliationDoesNotMoveTheOutage`, `TestKnownIssueLifecycleActionDuringARecoveryIsBackdated`.
