# A mass expiry delayed the feed

**Found by** an independent tester.

**Symptom.** A mass expiry delays the feed. While a lifecycle rule removes a million versions or delete markers, other changes of the bucket appear 25 s late or more. So do webhooks and replication.

**Cause.** Lifecycle passes have no back pressure from the feed. A full round starts again at the lowest key, so higher keys wait for the whole backlog.

**Open.** No fix has been tried. Shown by `TestKnownIssueBacklogOfLowerKeysDelaysAnEarlierChange`.
