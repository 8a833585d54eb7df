# A merge of periods reopened a confirmed clock conflict

- **Found by** a review of the time rules. Reproduced in a unit test only.
- **Symptom.** A stop found the clocks an hour behind, `clock confirm` corrected the time, and over 16 stops followed. The bounds of a rollback to a time after the confirmation were 6.7 hours apart.
- **Cause.** A merged period has the `was_corrected` of its newer part, so the confirmation no longer ended the conflict.
- **Fix.** `limitPeriods` merges at another step forward, unless the newer period ends with a confirmation too. Copying the flag would have turned a downtime into a correction.
- **Cost.** A confirmation keeps one of the 16 periods.
- **Test.** `TestMergeOfPeriodsReopensNoConfirmedConflict`.
