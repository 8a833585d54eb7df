# A leader without a time backdated writes

- **Found by** an independent history check.
- **Symptom.** PUTs waited 6 to 10 s for a restart of the metadata nodes. Some were dated at their first attempt, so a rollback into the outage kept them, and `If-Modified-Since` got 304.
- **Cause.** A range can elect a leader before that node's first heartbeat is answered. The command then had no stamp, and apply took the sender's time as exact.
- **Fix.** Until it has a time, a node answers commands that change versions with an error that the sender retries. Other commands pass, so neither a recovery nor the controller's start waits for a heartbeat.
  A node that restarts behind a partition from the controller would have refused them for good: it kept its leaderships, because it did not know the cluster version. A peer's announcement of the controller now suffices.
- **Cost.** After such a restart, these writes resume up to a heartbeat later.
- **Limit.** A delayed CreateMultipartUpload or change of a lock still has the sender's time there.
- **Tests.** `TestLeaderWithoutATimeChangesNoVersion`, `TestStoreWithoutAClusterVersionTransfersLeadershipIfItCannotReachTheController`.
