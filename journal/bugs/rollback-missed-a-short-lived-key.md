# A rollback skipped a key that existed only within the bounds of its time

**Found by** an independent check of the operator's tools. It was a regression of the bounds that [commit times](../decisions/rollback-commit-times.md) introduced.

**Symptom.** An image was written 2 s before `--to` and deleted 2 s after it. After two later clock corrections, the rollback printed "0 restored, 0 lost", and exited with 0.

**Cause.** `planKey` compared the contents at the two bounds. "No version yet" and "deleted" are both empty, so everything between them went unseen.

**Fix.** It compares the versions' sequences, and also notes traces of versions that were created and removed between the bounds. Such a key is `uncertain`.

**Cost.** A key that only gained another delete marker between the bounds is `uncertain` too.

**Test.** `TestRollbackNamesAKeyThatExistedOnlyWithinTheBoundsOfItsTime`.
