# `recover` printed a time after the changes that it had lost

**Found by** an independent check of the archive and `recover`. Earlier checks had suspected the pause, and failed to reproduce it.

**Symptoms.** After a paused leader resumed, the time was late by the length of the pause. With clocks that had been 10 minutes ahead, it was 599 s late.
By reading: a step of the cluster time as long as a gap in the archive hid that gap.

**Causes.** A leader stated that its range was archived up to now if its peers had been heard within 6 ticks, and a pause stops the ticks. A base stated its time with no
check at all. The archive stored the cluster time without its unverified offset. A gap was measured in wall time alone.

**Fix.** A tail or a base states a time only for a range that has served a linearizable read after that time was taken. Blobs store the offset, and `recover` subtracts it.
It stays a separate field, because the order of two histories needs the cluster time itself. A gap must be small in both wall time and uptime.

**Tests.** `TestLeaderWithoutAQuorumStatesNoLaterTime`, `TestStateAfterARollbackHasItsOwnTime`, `TestPlanStatesALowerBoundOfTheRealTime`, `TestPlanRanges`.

**Cost.** One term probe per range in every tail, and every 5 s for an idle one. After an unconfirmed downtime the printed time is early by that downtime.
