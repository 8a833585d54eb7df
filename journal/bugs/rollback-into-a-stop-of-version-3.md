# A rollback into a stop hid the last writes of cluster version 3

**Found by** an independent check of the operator's tools. It was a regression of [commit times](../decisions/rollback-commit-times.md).

**Symptom.** A cluster of version 3 lost power under load, and was upgraded later. A rollback to a time within the outage gave delete markers to the keys of the last second before it.

**Cause.** Such a version has only its own uptime, not that of its sample. The next period continues from the last stored uptime, which is lower, so the version seemed to follow the stop.

**Fix.** A change up to a minute past the end of a period belongs to it if its date continues that period's wall time.

**Test.** `TestRollbackIntoAStopKeepsTheLastWritesOfVersion3`.
