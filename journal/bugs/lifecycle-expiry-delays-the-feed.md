# A mass expiry delayed the feed

**Found by** an independent tester.

**Symptom.** A mass expiry delays the feed. While a lifecycle rule removes a million versions or delete markers, other changes of the bucket appear 25 s late or more. So do webhooks and replication.

**Cause.** Lifecycle passes have no back pressure from the feed. A full round starts again at the lowest key, so higher keys wait for the whole backlog.

**Fix.** After every 2,048 actions, a lifecycle pass waits until the outbox of its range is short. The rounds after a full one read only what that has left, and end in no cut.

**Rejected.** An unbounded wait: a stalled feed or a busy writer would stop the rules, and hold one of the node's four passes. The wait ends after 10 s.
Continuing at the position alone: a change would still wait for one sweep of the backlog, and a second site for its end.

**Cost.** In a bucket with a feed, rules remove about 1,000 versions per second and range, or 200 while the feed is stalled. Other buckets do not wait. A rollback is not paced.

**Tests.** `TestLifecycleWaitsForTheFeed`, `TestTruncatedRoundContinuesAtItsPosition`.
