# A rollback assumed when a clock error had begun

**Found by** an independent check of the operator's tools.

**Symptom.** After `clock confirm`, a rollback to the true time gave good keys older versions or delete markers, with exit status 0. It took a second stop while the clocks were ahead, or a restart with clocks that were behind.

**Cause.** Each period between steps had one correction. An error that was ahead was put down to the latest stops, although they may be real downtime, and a lag to the whole period, although it began at a stop within it.
A step back at a restart likewise omitted the downtime. Above 16 periods, a merge dropped a step, and could end the merged period too early.

**Fix.** A period has the least and the greatest correction that fits the steps, and keys that changed between the resulting positions are uncertain. A merged period keeps its true end and the sum of its corrections.
A check of this fix found that a restart with clocks behind the stored time hides its downtime. Such a stop now ends a period, and an error before it has no bound.

**Cost.** More keys are `uncertain` for a time before a clock error. Taking the clocks at `init` for correct would avoid most, but is wrong for a cluster that was set up without time synchronization.

**Tests.** `TestTrueTimeIsBetweenItsPositions`, `TestTrueTimeIsLocatedAfterMergesOfPeriods`, `TestDowntimeThatWrongClocksHideIsNoPartOfACorrection`. One expectation of `TestTimeBeforeACorrectionHasTwoMeanings` stated the bug.
