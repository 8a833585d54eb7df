# A stop loses the last audit records and billed traffic

**Found by** an independent reader of the manual, which listed both as limits. Both can be fixed, so they are open bugs. No fix was built.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| A crash loses the audit records of the last 20 ms, even of acknowledged changes | The writer buffers them, [so that a stalled log stops nothing](stalled-log-reader-stops-cluster.md) | Let an audited request wait for its record's write, with a timeout. Changes in progress also need a record before their proposal, or one in the range | `TestKnownIssueCrashLosesTheLastAuditRecords` |
| An account's usage lacks up to 2 s of a stopped gateway's traffic, and 30 s of all traffic at a change of controller | The controller acknowledges a report before it commits it, and knows the reporters' sequences only in memory | Commit each reporter's sequence with the usage, and let gateways keep a report until then. That changes a stored format. A gateway can also send a last report on SIGTERM | `TestKnownIssueChangeOfControllerLosesReportedUsage` |
