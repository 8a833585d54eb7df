# `recover` never ended while the controller was cut off from several ranges

**Found by** an independent check of the operator's tools.

**Symptom.** It printed "Reconciling: the range of key ... does not answer" until it was killed, and held the lease against other runs.

**Cause.** Any change of that text counted as progress, and the text names whichever range times out first.

**Fix.** Only a step of the reconciliation that this wait has not seen extends it.

**Test.** `TestAnotherRangeThatDoesNotAnswerIsNoProgress`.
