# Stops shifted rollback times after a step back at cluster version 3

**Found by** an independent check of the fix for clock errors that a stop ends.

**Symptom.** `clock confirm` stepped the time 2 s back at cluster version 3. After finalizing and a stop of 20 s with correct clocks, keys written after the stop and 5 s before `--to` were `uncertain`, and `--accept-uncertain-time` undid them.

**Cause.** Version 3 does not mark confirmations, so `findConflict` takes the step for a stop with clocks that are behind. A short stop ended no period, so its downtime also widened the times after it.

**Fix.** During a conflict without a recorded lead, every stop ends a period. Times after the last stop are exact. This release also [marks its confirmations](rollback-misses-a-version-3-step-forward.md) at version 3, so they open no conflict.

**Open, with no safe fix.** After a confirmation by the previous release, times before a later stop stay uncertain by its downtime, unless this release confirms before that stop. Limiting the bound to the step is unsafe: a stop with the same step hides a lag of the step plus its downtime. So is a confirmation by `upgrade finalize` from its host's clock: that host usually shares the nodes' time source, and the operator has not stated that it is correct. A real lag would then give a wrong rollback instead of `uncertain`.

**Cost.** Such stops count toward the 16 periods, so periods merge sooner.

**Tests.** `TestTimeAfterTheLastStopIsExactDespiteAVersion3Confirmation`, `TestKnownIssueVersion3StepBackWidensTimesBeforeAStop`.
