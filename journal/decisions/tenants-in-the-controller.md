# Tenants in the controller

**Problem.** Admission ended at the gateway, where a call to the controller holds no capacity because it may wait by design. One tenant
could therefore fill the system range's log, which time samples, revocations and the reads of heartbeats share. A tester showed delays of 30 s.

**Design.** Bucket changes, account changes and capacity queries carry their tenant and deadline into the controller, which has three bounds:

| Bound | Kind | Held while |
|---|---|---|
| 16 slots for commands, one more for each 64 KiB that a command copies | Fair queue of tenants and buckets | The system range commits the command |
| 8 MiB of large configurations | The same | A range commits one, for at most 1 s |
| 256 MiB for requests and running changes; a tenant may hold as much as is free | Refusal with `SlowDown` | The request or the change lasts |

Only the last is held while an object range is unavailable, and nobody waits for it. The cluster's and the operator's commands take no slot.
A tenant's revocations of keys, and the refreshes of its limits, have shares of their own, because the key to revoke may be the one that fills the tenant's.

**Rejected.**

- Priorities in the range's proposal queue. The delay is in the entries that are already in the log, so their number has to be bounded.
- A deadline on the proposal. A proposal that fails ends the term, and a change that has begun must finish.
- A limit on a tenant's running changes. Its unavailable buckets would hold up its available ones.
- A limit at each gateway. It would grow with the number of gateways.

**Cost.** All tenants together commit at most 16 commands per round of the system range, where an entry could hold 192.
