# A rollback omitted the slewed part of a clock error

**Found by** an independent review of the code, and reproduced with simulated time.

**Symptom.** The clocks were corrected, and `clock confirm` ran later. A true time before that was located up to 43 s wrong for each day in between, so a rollback could select another version without naming the key.

**Cause.** Only the step of the confirmation counted as the error. Slewing had already removed a part of it, or all.

**Fix.** From cluster version 4, a time sample sums the slews in each direction that were made at a difference above 50 ms, and has the uptime of the last. For a time before a confirmation they widen the uncertain
interval, by at most what the slew rate allows since that time. A confirmation after such slews is recorded even without a step.

**Test.** `TestSlewedPartOfACorrectionMovesEarlierDates`.

**Cost.** One field in the sample, and more `uncertain` keys before a confirmation.

**Rejected.** Widening without a confirmation would let ordinary slews, such as those after a failover, make keys uncertain. `--to` is then a cluster time, as documented.
