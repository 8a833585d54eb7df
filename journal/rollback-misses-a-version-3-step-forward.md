# A rollback misses a confirmation forward at cluster version 3

**Found by** an independent check of rollbacks across an upgrade. **Open.**

**Symptom.** The clocks are 20 s or 10 minutes behind, and `clock confirm` corrects the time before `upgrade finalize`. A rollback to an earlier true time keeps a later overwrite, and exits with 0.

**Cause.** Below version 4, `recordCorrection` records no step forward of up to a minute, and a longer one lacks `was_corrected`, so it looks like downtime.

**Rejected fixes.** The previous release exits on an unknown field in a logged command, so the mark cannot be set. Taking every step forward of version 3 for a correction makes times before each ordinary stop uncertain.

**To try.** Encode the mark in known fields, such as an empty period after the corrected one, and check it against the previous release's `limitPeriods`. That cannot cover confirmations that the previous release has made.

**Test.** `TestKnownIssueVersion3StepForwardIsTakenForDowntime`.
