# Changed content passed a date condition after the controller's machine was frozen

- **Found by** the developer of the other date fixes, by reading. The date model then reproduced it.
- **Symptom.** One node sends a `Date` by the later time, and a leader with the earlier time commits an overwrite. That date then counted as following the change, for good.
- **Cause.** `CatchUpSample` moved the time forward without retiring any date.
- **Fix.** It retires the skipped dates and 5 s more. Versions keep their own dates. This needs the ledger of cluster version 5.
- **Cost.** A condition with such a date counts as modified. Each catch-up uses one of the 24 intervals.
- **That fix was incomplete.** A gateway that lacked the new sample answered wrongly until it had it. The retired dates also began only at the catch-up, which can be seconds after the freeze, and a lag of under 1 s has no catch-up at all.
- **Second fix.** Once any heartbeat carries a time over 50 ms ahead, the controller announces the dates around it in every response, and retires them with its next sample. An announcement alone fails, because a gateway may not have had
  a heartbeat since the freeze. So before a date passes as later than a recent change, the gateway sends one, which carries its own later time.
- **Its cost.** Such a request waits for a heartbeat: a round trip and up to 20 ms, or `503` after 3 s without a controller. Conditions with `LastModified`, and those on older changes, do not wait.
  A node whose monotonic clock runs over 10% fast keeps the present dates retired.
- **Rejected.** Treating future dates as modified misses a short lag, and S3 lets `If-Unmodified-Since` pass with them. Capping `Date` at the last sample would put it before the `LastModified` of a new object.
  Calling every date within 7 s of a change modified would fail clients that send `LastModified` plus a second.
- **That fix was incomplete too,** as an independent tester noted. If the gateway and the leader were frozen together with the controller, nobody knew of the lag until another node's heartbeat arrived.
- **Third fix.** `Date` is at most the controller's time in the gateway's last heartbeat response, which no later commit precedes. A node with a gateway aligns its heartbeats to the half seconds of the cluster time, so that header
  still changes almost on time. It is raised to the response's `Last-Modified`, which answers the objection above.
- **Its cost.** `Date` changes a round trip late, plus up to 0.2 ms for each storage node, at most 250 ms, over which the nodes spread their heartbeats. It stands still for up to 4.5 s during a change of controller.
- **Rejected for it.** The controller could wait for two heartbeats of every gateway. Such a request would take up to a second, and 5 s after any node's failure. A gateway that crashes before it reports would still be missed,
  unless every stop of a node retired dates.
- **Tests.** `TestDateFromACatchUpPassesNoCondition`, `TestGatewayThatLacksACatchUpPassesNoLaterDate`, `TestDatesAreInDoubtFromTheFirstHeartbeatAfterTheControllerWasFrozen`,
  `TestGatewayConfirmsNoDateThatTheFrozenNodesHaveNotReached`, `TestDateIsNotAheadOfTheConfirmedTime`, `TestEachSecondIsConfirmedRightAfterItsStart`. No real machine was frozen.
