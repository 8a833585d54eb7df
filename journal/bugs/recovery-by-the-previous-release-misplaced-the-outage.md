# A recovery by the previous release put surviving changes after the outage

**Found by** an independent check of the [fix for cluster version 3](version-3-recovery-misplaced-the-outage.md).

**Symptom.** The archive stalled for 80 s before the system range was lost, and the metadata nodes ran the previous release during `recover`. After the upgrade, a rollback to a time within the outage undid 13 of 48 earlier delete markers, and exited with 0.

**Cause.** That release ends the period at the archived uptime, and nothing extends it later. `includesChange` put every change over a minute past that uptime in the next period.

**Fix.** A position carries the lowest wall time of all later periods. A change without a commit time whose date is below that belongs to none of them, whatever its uptime. Only the query that plans a rollback reads the field, so logged commands keep their effect.

**Rejected.** Removing the limit of a minute would miss a recovery that a second stop interrupted, because the dates do not continue the period between the stops.

**Cost.** One field in the query.

**Test.** `TestRollbackKeepsVersion3WritesAfterTheArchivedUptime`.
