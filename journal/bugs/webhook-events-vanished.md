# Pending webhook events vanished without a reset

- **Found by** three independent testers.
- **Symptom.** After a change of the rules, or `aws s3 rb --force`, events that had not been delivered never arrived. A new rule also selected changes from before it.
- **Cause.** The sender filtered the backlog by the present rules, and the deletion of a bucket dropped its feed.
- **Fix.** Before a change of rules, the controller waits for a cut, so that every acknowledged change is in a segment. The control record then keeps a webhook's former rules with the number of the next segment, and a page never crosses
  such a number. Beyond 4 sets, a reset event replaces the oldest. Below cluster version 6, the controller waits for the deliveries instead. DeleteBucket waits for them after its freeze, when no change can follow, and unfreezes the bucket
  after 12 s without progress.
- **Rejected.** Selecting at the commit adds a field to every change, which a secondary of the previous release refuses. A boundary by time is inexact by the width of the commit bounds. Keeping the feed of a deleted bucket needs
  a second life cycle for its ranges, and a tenant could accumulate such feeds. A 503 for the refusals would store the change, and hold up the `webhook add` that corrects the URL.
- **Cost.** Both requests take about a second longer in a bucket with webhooks, and a dead receiver blocks DeleteBucket until an operator removes it. `WebhookDelivery.former_rules` needs cluster version 6.
- **Tests.** `TestEventsAreSelectedByTheRulesAtTheirCommit`, `TestDeleteBucketWaitsForItsEvents`, `TestFormerRulesAreBoundedAndEndWithTheirChanges`,
  `TestResetReplacesTheEventsOfDroppedRules`, `TestRuleChangeAtClusterVersion5NeedsTheDeliveryOfItsWebhook`.
