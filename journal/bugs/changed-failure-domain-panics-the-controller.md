# A changed `failure-domain` crashed the controller

**Found by** an independent tester, in about half of the runs.

**Symptom.** While misplaced volumes waited for their moves, a storage node with thousands of members restarted in another domain. The controller's process exited with `index out of range [-1]`.

**Cause.** A volume that the backlog had not evaluated again still counted as misplaced, and had no member to move.

**Fix.** A move is planned only for a slot that is in excess now. No other reader of the cached flags derives an index from them. There is no cost.

**Rejected.** Evaluating the volume in the dispatch: `listRepairs` has other callers.

**Test.** `TestChangedFailureDomainCancelsAWaitingMove` stops the planner, and dispatches the volume before its evaluation.
