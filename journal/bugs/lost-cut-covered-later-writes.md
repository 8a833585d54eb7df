# A cut of a lost history covered the later writes of a restored primary

- **Found by** an independent tester, with a checker whose lost history had clocks that were 10 minutes ahead.
- **Symptom.** After the restore, `site wait` and a planned promotion succeeded although the secondary had no write since then. With correct clocks too, a lifecycle rule of the restored primary
  expired a version that its paused secondary lacked.
- **Cause.** A secondary reports its last cut until its scan has ended. [The earlier fix](restored-primary-skipped-later-writes.md) told a lost cut by its time, which fails if that was ahead. Lifecycle compared only the rounds.
- **Fix.** No true report can cover a cut that is opened after it. So all three first read the report, and then open their cut or checkpoint. If the report covers that, or is missing, they open another one later.
  No format changes, so this works before `upgrade finalize`.
- **Rejected.** Validating the secondary's feed position at the primary is exact, but needs that position in its progress and its reports.
- **Cost.** `site wait` needs one more cut if it has begun without a report of one, as during a first copy. A lifecycle pass without such a report removes no further versions of that bucket.
- **Still open.** `x-amz-replication-status` compares times and uptimes, so it shows `COMPLETED` until the scan has ended if the lost clocks were ahead. A second tester has reproduced that:
  `TestKnownIssueCutOfALostHistoryShowsALaterVersionAsCompleted`. No fix was built. Ignoring a cut with a future uptime helps only until the uptime has passed it, so it needs the rejected validation.
- **Tests.** `TestCutOfALostHistoryFromAheadOfTheTimeCoversNoLaterWrite` and `TestCutOfALostHistoryLetsLifecycleRemoveNothing`.
