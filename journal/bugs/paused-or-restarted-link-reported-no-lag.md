# A paused link, or one under a new controller, reported no lag

- **Found by** an independent tester.
- **Symptom.** `lag_seconds` stayed 0 during a pause, and fell from 51 to 11 when the controller restarted. Several stalls showed as `following` or `scanning` without a reason.
- **Cause.** Only a running release looked at the time of a page, and only at the first. The last contact was in the controller's memory. A link was blocked only by an error that repeated within 30 s, which a timeout of 30 s never does.
- **Fix.** A check each second finds the oldest pending change in the inbox. From cluster version 6, the start and the end of an outage are stored with the peer. A backlog without a fetch, a scanned page or an applied page for a minute
  blocks the link, with the last error as its reason. A new controller counts that minute from the oldest pending change.
- **Rejected.** Storing the last contact every minute would send a new configuration to every node each time.
- **Left.** The time during which the whole site was down does not count towards an outage that it had not noticed before.
- **Test.** `TestLagOutlastsAPauseAndAChangeOfController`, `TestBacklogWithoutProgressBlocksTheLink`.
- **Cost.** One timer for each secondary, and two changes of the configuration for each outage.
