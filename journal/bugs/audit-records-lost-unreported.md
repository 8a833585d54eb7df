# Audit records were dropped without a report

**Found by** an independent design review, and by a review of this journal.

| Symptom | Cause | Fix |
|---|---|---|
| A full log disk left 28 of 220 records, a malformed line and no `lost_count` | The count was reset, and reported once to the destination that had just failed | The writer retries from the byte at which a write ended. The report is part of the retried bytes, and the count is a metric |
| 15 DeleteObjects calls write 15,000 records in a second, and journald drops messages beyond about 10,000 in 30 s (from its manual; not run) | The unit kept the default rate limit | `LogRateLimitIntervalSec=0` |
| A lifecycle step that committed after a change of leader had no record | Only the proposer logs, and it never gets the outcome | It logs the planned actions with `effect` `unknown` |
| After that fix, an independent check of clients still lost up to 39 records | Apply scans again, and also executed actions that had become due after the proposer's scan | From cluster version 4 the command lists its planned actions, and the others wait for the next pass |

**Tests.** `TestFullDestinationGetsWholeRecordsAndTheLostCount`, `TestCloseReportsTheRecordsOfAFailingDestination`, `TestLifecycleStepDuringAChangeOfLeaderIsReported`,
`TestLifecycleStepExecutesOnlyItsReportedActionsFromVersion4`.

**Cost.** If a full log file is truncated, the record at which the disk filled is split between the two files.
