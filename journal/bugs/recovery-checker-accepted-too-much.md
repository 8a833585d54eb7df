# The recovery checker accepted refusals and aborts that it should not

**Found by** an independent audit of the changes to the tests.

**Symptom.** It accepted `403` for a deletion in any range between a disaster and `range resume-deletions`, also in ranges that were not rebuilt. It accepted a
successful abort of an earlier upload during the hold, and no workload sent one.

**Cause.** The client marks a request before `recover` has named the ranges, and the model had a rule only for the refusal of an abort.

**Fix.** The scenario clears the mark outside the rebuilt ranges. The model requires the refusal for an upload that was created before the failure, and the
sequences also abort earlier uploads.

**Test.** `TestCheckRecoveryOfUploads`; both recovery scenarios use the stricter rules.

**Concurrent writers.** A second registers workload runs through the failure, so an unversioned bucket with several writers for each key is covered. A key without a mutation in the reported interval
must still be linearizable. On the others, a read must return written bytes that no earlier write had replaced (`TestCheckRecoveredRegisters`).
Their operations after the recovery must be linearizable from some earlier state, with one winner for each ETag and unchanged outcomes of retries (`TestCheckRegistersAfterRecovery`).

**Failed attempt.** At first this workload replaced the registers that pause, and had only the rule for reads. An independent review found that a stale read or two `If-Match`
winners after the recovery would pass on those keys. Both workloads run now.

**Not changed.** The other workloads still pause for 10 s before the failure, because their checkers permit no loss. The sequences send their kinds of requests, with one client for each key.
