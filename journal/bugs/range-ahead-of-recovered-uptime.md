# A range that missed the reconciliation after a recovery refused writes

**Found by** the first work on reconciliation, which left it open.

**Symptom.** By reading, and then in a test: the system range was rebuilt from an old state, all nodes had restarted, and one object range had no leader for 30 s. The uptime
was settled without that range, which then refused writes until the uptime had caught up with its own.

**Cause.** Only a serving leader could report its range's last sample.

**Fix.** Before it gives up on a range, the controller reads the samples of all replicas on the metadata nodes that answer, which needs no quorum.
Raising the uptime when the range returns was rejected: the jump would shorten the locks, and the lifetimes of the tokens, that began in between.

**Test.** `TestGatewayReceivesNoUptimeBehindARangeThatDoesNotAnswer`.

**A range none of whose replicas answers** was still missed. But `recover` has either seen a replica of each range, or has rebuilt it. It now surveys the nodes again just before it builds
the system range, and stores the newest sample in that range's `RangeLoss`, where the controller finds it. Apply is unchanged. The archive's times were rejected as the source, because a state that
is not chosen may be from the timeline before an earlier recovery, and its uptime would shorten locks.
Tests: `TestGatewayReceivesNoUptimeBehindARangeWithoutAnAnsweringReplica`, `TestRebuiltSystemRangeHasTheUptimeOfTheObjectRanges`.

**Cost.** One more survey, and an optional field in the stored history. A metadata node that fails before that survey makes `recover` repeat the round for the system range.
