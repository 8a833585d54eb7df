# A logged conflict stopped nodes of the previous release

**Found by** an independent check of mixed releases. It was a regression of `Mark.archived_progress`.

**Symptom.** In a half-upgraded cluster, a witness reported restored metadata disks. The metadata nodes of the previous release exited on an unknown field, and `recover` failed.

**Cause.** `ReportConflict` cleared a list of newer fields before it logged the mark, and that list lacked the newest.

**Fix.** It copies the fields of cluster version 2 instead.

**Test.** `TestLoggedConflictHasOnlyTheFieldsOfVersion2`.
