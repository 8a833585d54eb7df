# Starved nodes resumed late after a power loss

**Found by** `TestServiceResumesAfterPowerLossesWithDeadMachines` at 5 replicas, in a whole CI run that had 11 cores of an overloaded host for all packages.
Service resumed after 50.7 s, with a limit of 30. Two earlier loaded runs had taken [31 and 34 s](../decisions/repeated-runs-of-version-6.md).

**Symptom.** The process was starved: merely stopping its 12 nodes had taken 36 s. The node logs and histories give these phases.

| Seconds | Phase | After the same run's first power loss |
|---|---|---|
| 0 to 11 | The test starts the nodes, one after another | 3 s |
| 11 to 28 | Few ranges have a leader, and there is no controller | 3 s |
| 28 to 36 | The controller waits for clock reports: 6 s instead of 2, because the outage exceeded a minute | 2 s |
| 36 to 45 | The ranges resume, and the first PUT succeeds behind the clients' retries | 3 s |
| 45 to 51 | The test reads all versions | 5 s |

**Probable cause of the second phase.** A recovery waits 2 s for a failed voter before it [does without](../decisions/wide-quorum.md). It counted the store's ticks, which run up to 20 times slower in a starved process.
The detection of the failure had already allowed for the starvation, so the second extension protected nothing. The release of cluster version 5 has the same code.

The failed run's log does not record this wait. It was measured in instrumented runs beside busy loops, which showed the same sequence: a few leaders early, and the others much later.
Each pair of figures is one run, with two power losses. The wait is that of the metadata node that started last.

| Busy loops and cores | Wait before | Wait after | Resumption before | Resumption after |
|---|---|---|---|---|
| 24 on 3 | 2.2, 3.3 s | 2.0, 2.1 s | 15.8, 26.2 s | 18.2, 23.1 s |
| 36 on 4 | | 2.1, 2.1 s | | 35.2, 30.1 s |
| 48 on 4 | 6.1, 17.2 s | 2.3, 2.3 s | 32.3, 67.7 s | 30.8, 36.9 s |

**Fix.** The wait adds the time that `starvation.Meter` has lost since the voter failed. Whether the voter has failed is still decided in responsive time.
Safety does not depend on the wait: the witnesses decide whether the voter is needed.

**Cost.** Starved nodes now resume without a node that starts 2 s after its failure was detected, as idle ones always did. That takes two term jumps and some witness syncs.

**Not fixed: the test still exceeds its limit with under one core.** The other phases are mostly work for the CPU, and the profile is flat: the largest parts are the test's clients with 11%, and TLS handshakes with 9%.
A quicker run is no proof either, because single runs under such load differ widely. The test is unchanged.

**Wrong guess.** The recent changes to the meter and to reelections were suspected. The test had failed before them.

**Rejected.**

- A shorter wait for clock reports after a long outage. It keeps a minority of wrong clocks from stepping the cluster time.
- Real time for the peer's whole `impairedTickCount`. The choice of exemptions and the timeout of a move use it too.

**Not traced.** In the slowest run, a node twice logged 12 to 14 conflicts with its witnesses while leaders changed often. Service then resumed without a command.

**Test.** `TestStarvedStoresCountTheWaitForADeadNodeInRealTime` fails without the fix.
