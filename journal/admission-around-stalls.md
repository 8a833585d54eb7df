# Admission misjudges stalls of the storage nodes

**Found by** an independent check of the refusal of upload backlogs. Both faults are open, and no fix has been tried. Neither loses data.

| Symptom | Cause, by reading | Fix to try | Test |
|---|---|---|---|
| After a stall of 9 s, a load that had been served got `SlowDown` for 30 to 50 s, and some calls failed all five attempts | The bound aims at a wait of 375 ms for 30 s, and its own refusals keep the queue overloaded | End a bound that was measured without any grant once grants resume | `TestKnownIssueRefusalsOutlastAStall` |
| With stalls of 3.2 s, a flood got `SlowDown` only after 22 s | `commitMonitor` counts finished commits, and resets after 3 s without one | Also count the age of the oldest commit in progress | `TestKnownIssueLongStallsAreNoCongestion` |
