# A rollback missed a confirmation forward at cluster version 3

**Found by** an independent check of rollbacks across an upgrade.

**Symptom.** The clocks were 20 s or 10 minutes behind, and `clock confirm` corrected the time before `upgrade finalize`. A rollback to an earlier true time kept a later overwrite, and exited with 0.

**Cause.** Below version 4, `recordCorrection` recorded no step forward of up to a minute, and a longer one lacked `was_corrected`, so it looked like downtime. The previous release exits on that field.

**Fix.** At version 3, an empty period after the corrected one stands for the field. It matches no date in either release, and the next step at version 4 converts it. On real processes, the mark survived a rolling downgrade and a second upgrade.

**Cost.** Up to 16 more periods in the time sample. As at version 4, a confirmation of over 50 ms now ends a period, so dates from the 5 s after it count as modified.

**Open, with no fix.** A confirmation by the previous release stores the same sample as an ordinary stop: after a second confirmation, the samples of both histories are equal. Taking every such step for a correction would make times before each ordinary stop uncertain, and a step of up to a minute leaves no period at all. Version 3 also loses a mark in a merge: the previous release beyond 16 periods, and this one after 16 further confirmations or steps back.

**Tests.** `TestVersion3ConfirmationGivesThePositionsOfVersion4`, `TestVersion3ConfirmationSurvivesMergesWithoutFieldsOfVersion4`, `TestTrueTimeIsLocatedInRandomHistoriesWithVersion3Confirmations`, `TestThirdReleaseStoresEqualSamplesForALagAndAStop`, `TestKnownIssueVersion3StepForwardIsTakenForDowntime`.
