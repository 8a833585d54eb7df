# A leader without a time backdated writes

- **Found by** an independent history check.
- **Symptom.** PUTs waited 6 to 10 s for a restart of the metadata nodes. Some were dated at their first attempt, so a rollback into the outage kept them, and `If-Modified-Since` got 304.
- **Cause.** A range can elect a leader before that node's first heartbeat is answered. The command then had no stamp, and apply took the sender's time as exact.
- **Fix.** Until it has a time, a node answers commands that change versions with an error that the sender retries. Other commands pass, so neither a recovery nor the controller's start waits for a heartbeat.
  A node that restarts behind a partition from the controller would have refused them for good: it kept its leaderships, because it did not know the cluster version. A peer's announcement of the controller now suffices.
- **Cost.** After such a restart, these writes resume up to a heartbeat later.
- **Regressions,** found by an independent check of the fix. The refusals never ended if the controller rejected the node's heartbeats, or if a range's whole quorum restarted behind a partition from it.
  That outage was worse than the wrong date, so they end after 35 s, by when the requests from before the restart have expired. Those two cases still cost 35 s of writes.
  An upload that was created without a stamp passed for one from before the finalization, and was dated at its completion. Creations are refused too now.
- **Open.** After the 35 s such a node uses the sender's time again, and its uploads are dated at their completion. A fix needs a second source of the cluster time, such as the gateways.
  A change of a lock is never refused.
- **Tests.** `TestLeaderWithoutATimeChangesNoVersion`, `TestLeaderThatNeverGetsATimeResumesWrites`, `TestKnownIssueLeaderThatNeverGetsATimeBackdatesADelayedWrite`, `TestStoreWithoutAClusterVersionTransfersLeadershipIfItCannotReachTheController`.
