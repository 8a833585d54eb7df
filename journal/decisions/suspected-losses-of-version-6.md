# Suspected losses of version 6

Testers and developers had these suspicions from reading. Each got a deterministic test, or a script on real processes.

| Suspicion | Result | Evidence |
|---|---|---|
| A secondary does not scan after its own range has lost commands | Reproduced, [open](../bugs/secondary-does-not-scan-after-losing-a-page.md) | The puller on the real state machines, with one range set back |
| A recovery forgets inherited tokens | Reproduced, [fixed](../bugs/recovery-forgot-inherited-tokens.md) from cluster version 6 | Controllers in simulated time, with a stalled archive |
| A catch-up of the time makes a date condition wrong | Reproduced. [The lasting error is fixed](../bugs/date-from-a-catch-up-passed-conditions.md), and one of a few seconds is open | The date model |
| A quota ignores a revoked delegation | Reproduced, [fixed](../bugs/quota-ignored-a-revoked-delegation.md) | The state machine |
| A tombstone ends a recall before the adoption | The order is reproduced, and [fixed](../bugs/tombstone-preceded-the-adoption-of-members.md) | The planner's simulator |
| The tombstone that a recovery writes itself ends a recall | Refuted by reading | Its ID is beyond the highest that a storage node reports |
| A second process writes to a failed disk | The second process is reproduced, and [fixed](../bugs/second-process-opened-a-hung-disk.md). No loss was shown | Another tester's run on real processes |
| Two nodes with data of version 1 migrate each other, although one has a gap | Not reproduced | Another tester's runs on real processes, see below |
| A `Deny` of `s3:HeadBucket` has no effect | Reproduced, [refused now](../bugs/deny-of-head-bucket-had-no-effect.md) | The policy compiler |

## Two early nodes with data of version 1

Of three metadata nodes, one missed the last 400 of 500 writes. Another had its newest log truncated, or the log before that deleted. Those two started first with this release.
While the third was absent, reads of the last writes got neither `200` nor `404`. Afterward all 500 objects were intact, in one run of each variant and of the control.
That refutes these two histories only.
