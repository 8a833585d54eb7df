# A rollback missed a clock error that began at a short stop

**Found by** an independent check of the operator's tools.

**Symptom.** After a quick restart with clocks 30 s ahead and `clock confirm`, a rollback to an earlier time kept a later overwrite, and exited with 0.

**Cause.** A step forward of up to a minute ends no period, so the corrected lead was taken to cover the whole period and all earlier ones. The estimated start of the first period was late by that step too.

**Fix.** From cluster version 4, each period has the sum of these steps, by which its lead can have been smaller. For older periods, the wall time that the uptime does not explain stands in.

**Test.** `TestCorrectedErrorMayHaveBegunAtAShortStop`.

**Cost.** One field in the sample and in each period, and more `uncertain` keys before such a confirmation.

**Rejected.** Ending a period at every stop would use up the 16 periods sooner, and make dates just after a quick restart count as issued twice. The uptime alone is no bound, because slews change the same difference.
