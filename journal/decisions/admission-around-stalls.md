# Admission misjudged stalls of the storage nodes

**Found by** an independent check of the refusal of upload backlogs. Both faults are fixed. Neither lost data.
The figures are from one run each on real processes, on 4 heavily shared cores, with SIGSTOP for 3 of 4 storage nodes.

## Refusals outlasted a stall

**Symptom.** After a stall of 9 s, a load that had been served got `SlowDown` for 30 to 50 s, and some calls failed all five attempts.

**Cause.** A queue accepts waits up to 1.5 s, but a bound aims at 375 ms for 30 s. Its own refusals kept the queue overloaded after the capacity had returned. The memory pools had the same fault.

**Fix.** A bound ends once its flow has been served 1.5 times as fast as during the slowest wait that set or renewed it, for two intervals of 1.5 s. If the overload persists, the next wait that is too long sets a new one.
The rate includes started requests, because new transfers are granted in bursts. Ending only a bound that was measured without any grant would not do: the limiter's permits expire, so it grants during a stall.

| PUTs of 1.1 MB to slow storage | Before | After |
|---|---|---|
| 40 clients, one stall of 9 s | `SlowDown` until the run ended, 21 s after the stall | For about 3 s after the stall (30 clients for the final version) |
| 300 clients for 33 s, no stall | 717 successes, 6,625 `SlowDown` | 1,225 and 8,275; the capacity varied between runs |

**Cost.** Under a lasting overload, such a rise in capacity lets the backlog grow once more, to a wait of 1.5 s, or 20 s in a memory pool without congestion. After a smaller rise, a bound still lasts 30 s.

**Failed attempt.** Comparing with the latest wait left a simulated load with waits of 1.25 s refused after a stall of 3 s: its last timeout occurred while the backlog drained at the full rate.

**Tests.** `TestTimeoutWhileABacklogDrainsDoesNotProlongTheBound`, `TestRefusalsEndAfterAStall`, `TestUploadRefusalsEndAfterAStall`, `TestMemoryRefusalsEndAfterAStall`, `TestBoundEndsEarlyOnlyAfterALastingRateIncrease`.

## Long stalls were no congestion

**Symptom.** With repeated stalls of 3.2 s, a flood of uploads beside other traffic got `SlowDown` only after 22 s.

**Cause.** `commitMonitor` counts finished commits, and took 3 s without one for idleness.

**Fix.** The commit that ends such a gap shows how much of it was idle. The rest counts as congested, if most commits before the gap were slow too.
With 2,500 clients and PUTs of 200 KiB, refusals begin in the first 12 s instead of after 21 s.
The age of commits in progress is not used: it would also refuse uploads during a single stall, which they now outlast without an error.

**Cost.** From the end of the second consecutive stall, uploads that have waited 1.5 s for memory are refused. During a single stall they still wait up to 20 s.

**Test.** `TestOnlyRepeatedStallsAreCongestion`.
