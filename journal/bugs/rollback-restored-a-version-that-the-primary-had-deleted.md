# A rollback restored a version that the primary had deleted

**Found by** an independent tester of the fix that made a rollback count from the primary's commits.

**Symptoms.** Both need `--delete-delay`, or a lock that is stronger at the secondary.

1. A client deleted a manifest's version before `--to`. After a promotion, the rollback restored that version, and exited with 0. If the delay had ended meanwhile, it reported the key as lost instead.
2. A drill brought a deleted version back, and the client deleted it again, as the manual advises. A rollback to a time at which it was current gave the key a delete marker, and exited with 0.

**Causes.** A postponed removal forgot the time of its source. And a version had one trace, so its second removal overwrote the first.

**Fix.** The diverged record keeps the source's time, and the trace gets it. A promotion that cancels the removal writes that trace too, and the version then counts from the promotion, as it does at the other site.
A trace carries the unexpired earlier traces of its version.

**Rejected.** Keeping the time in the version: a scan can cancel the removal without rewriting that record, and every later rollback would then skip the version.

**Cost.** A promotion writes two more records for each removal that it cancels. Removing a copied version reads one more.

**Tests.** `TestRollbackCountsAPostponedRemovalFromItsCommitAtThePrimary` and `TestRollbackReportsAVersionAsLostThatHasReturnedAndBeenDeletedAgain`.
