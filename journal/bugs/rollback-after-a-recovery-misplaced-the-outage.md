# A rollback after a recovery put surviving changes after the outage

**Found by** an independent check of rollbacks after `recover`.

**Symptom.** The archive stalled for 12 s, and a power loss of 65 s destroyed the system range. After `recover`, a rollback to a time within the outage undid 31 earlier delete markers, and exited with 0.

**Cause.** The rebuilt system range ended the period at its archived uptime. `reconcileTime` raised the uptime but not that end, so later commits belonged to the period after the outage.

**Fix.** `extendRecoveredPeriods` ends that period 5 s after the newest sample of the object ranges. The margin covers a leader whose sample was newer than its commands'.

**Cost.** That reconciliation waits until the term has lasted 5 s, so that the margin shortens no lock.

**Not covered,** by reading: a recovery whose clocks are behind the newest sample, and a stop that the archive lacks altogether.

**Test.** `TestCommitsAfterTheArchivedSamplePrecedeTheOutage`.

The first fix missed [maintenance during the recovery](maintenance-during-a-recovery-misplaced-the-outage.md) and [cluster version 3](version-3-recovery-misplaced-the-outage.md).
