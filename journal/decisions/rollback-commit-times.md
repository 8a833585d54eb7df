# A rollback hid good versions after a clock step or a pause of the controller

**Found by** independent checks of the operator's tools and of object semantics.

**Symptom.** After `clock confirm`, good keys got delete markers or older versions, with exit status 0. After a pause of under a second, so did keys that were acknowledged before `--to`.

**Cause.** The plan compared `--to` with `LastModified`, which stays in the future by design, and was an upper bound.

**Fix.** Versions and traces store the bounds of their commit and the uptime of its sample, which names the period between clock steps. The plan finds the state of a key twice, from the changes that certainly
and that possibly precede `--to`, and names the key if they differ. A version from before cluster version 4 uses its date, unless its uptime shows that the date was advanced.

Uptime alone was the first idea, but it loses up to a second at each failover, so a time cannot be converted to it. Before a correction, `--to` can be the true time or a date from a listing; both
are located, and the keys between them are uncertain.

An independent check of this fix found that a confirmed step under a minute was not recorded, so a rollback to the true time kept bad versions. Every correction above 50 ms now is. A lag that
slewing removes is not: `--to` is then in cluster time, and `status` reports `clock_skew` from 5 s.

**Cost.** A busy key often needs `--accept-uncertain-time`. A plan seeks twice per key.

**Tests.** `TestRollbackSelectsByCommitTimeAcrossClockSteps`, `TestRollbackNamesAKeyThatChangedAtItsTime`, `TestTimeBeforeACorrectionHasTwoMeanings`, `TestFutureDateIsCorrected`, `TestShortCorrectionMovesEarlierDates`.
