# A rollback missed a clock error that a stop had ended

**Found by** independent checks of dates and of the operator's tools.

**Symptom.** A rollback to a true time kept a later overwrite or hid a good key, and exited with 0:

1. A restart had clocks that were behind, and the next had correct ones. This also shifted the bounds of an earlier, confirmed error.
2. A quick restart at cluster version 3 had clocks that were ahead, and `--to` was just after init.
3. A restart had clocks that were ahead by less than the next stop lasted.

**Cause.** Let the correction be the true time minus the cluster time. Before a step it is the correction after it, plus the step, minus the downtime. No node measures the downtime, and `listPeriods` assumed that no step forward ends an error (1, 3). Cluster version 3 derives the start of the first period from the uptime, so it is late by the short steps (2).

**Fix.** Earlier fixes each added a case. This rule was checked against random histories instead:

- From a stop that finds the clocks behind the stored time until the next confirmation, any stop may have ended a lag up to its step, or a lead up to the recorded difference from those clocks. That confirmation is recorded even without a step.
- The first period may have begun a minute earlier for each epoch that ended no period.
- Merged periods keep the sum of their steps forward.

The random histories refuted two drafts, which ignored stops without a step.

**No fix exists** for (3), or for any part of an error that a stop removes while no reading contradicts the stored time. Stops of 25 s and 25 s with clocks 20 s ahead in between give the same readings as stops of 45 s and 5 s with correct clocks. Covering it would make every time before a stop uncertain without bound. `TestKnownIssueErrorThatEndsAtAStopLeavesNoTrace` compares the two samples.

**Cost.** One field in each period, from cluster version 4. More keys are `uncertain` for times before a second stop that follows such a disagreement without a confirmation; after clocks at 1970, all that changed from then until the end of that stop's period. If the time was ahead from init, each short stop widens the first period's bounds by a minute.

**Tests.** `TestTrueTimeIsLocatedInRandomHistories` (also run once with 60 times the histories), `TestCorrectClocksGiveOnePosition`, `TestStepBackThatAStopHasUndoneNeedsNoConfirmation`. The histories have no confirmations or long slews at cluster version 3, which does not record them as such.
