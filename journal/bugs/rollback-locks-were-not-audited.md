# The locks and delete markers of a rollback had no audit records

- **Found by** reading, and then by an independent check of the operator's tools: a rollback added a version with a lock of 7 years, and no record had its ID.
- **Cause.** The controller logged each batch before its outcome, which had only counts.
- **Fix.** The outcome lists the added versions, and the controller writes a record for each key of the batch. A key that is not listed gets `"effect":"unknown"`, because an earlier attempt of the
  proposal may have changed it, or the range's leader may run the previous release. The outcome is not stored, so the records of a range are unchanged.
- **Tests.** `TestRollbackAuditsEveryKeyWhateverTheOutcome`, and the rollback test in `test/operator`.
- **Cost.** One record for each key. A large rollback can outrun a slow log reader, and the dropped records are then counted.
