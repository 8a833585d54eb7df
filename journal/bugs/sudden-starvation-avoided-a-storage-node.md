# A process that was suddenly starved avoided a healthy storage node

**Found by** one failure of `TestStarvationCausesNoFailoverOrRepair`, in five whole runs of the tests.

**Symptom.** About 3.5 s after the starvation had begun, a metadata node logged `avoiding a storage node` with `no progress within the timeout`. No election or repair followed.

**Causes.** `starvation.Meter` raises the delay only at the second late sample, so that a pause does not raise it. A write that was in flight before then could fail in two ways.

1. Each of the first two late samples counted as 150 ms of responsive time, and later ones as 50 ms. The two used 6 of the 10 ticks of the stall timeout, while a probe had passed only one or two run queues.
2. A storage node reported the age of its running batch in real time, beside a delay that was still low. A batch that had waited once for a CPU was then older than the timeout.

The failed run's log does not tell which. In 126 instrumented runs that began the starvation during a write, none failed. The count reached 7 ticks,
and 2.7 s after the start, nodes still reported delays that gave timeouts of 0.5 to 1 s, against waits of 0.7 to 1.5 s. Both causes repeat in simulated time.

**Fix.** After a late sample, the meter discounts the next interval by that sample's delay. A node subtracts from a batch's age the waits for a CPU that its reported delay does not cover.

**Cost.** None in a steady state, where the reported delay covers all samples but one. After a pause, up to 100 ms more do not count as responsive time.
The table gives the mean time until an unanswered probe marks its disk as stalled, in 100 simulated runs with uniformly random scheduling delays.

| Delays up to | Before | After |
|---|---|---|
| 1 ms | 505 ms | 505 ms |
| 50 ms | 512 ms | 512 ms |
| 100 ms | 954 ms | 951 ms |
| 700 ms | 6.61 s | 6.59 s |

**Wrong guess.** The first reading was that the monitor counted real ticks. It already counted responsive time.

**Rejected.**

- Raising the reported delay at the first late sample. A client keeps that value until the next answered probe, so one pause would delay the detection of the next by 8 s.
- Reporting the age in responsive time. The client extends its timeout too, so a hung disk of a starved node would be detected up to 20 times later.

**Tests.** `TestSuddenStarvationCountsOneTickForEachFurtherWait` and `TestProbeReportsNoWaitForACPUAsTheAgeOfABatch` fail without the fix.
`TestBusyProcessDetectsAStallWithinTheExtendedTimeout` prints the table.
