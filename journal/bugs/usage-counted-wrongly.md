# Usage billed a day twice and denied requests, and missed long transfers

**Found by** an independent tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 39.9 hours for an object of 20 hours, after a clock was ahead past midnight | A sample charged the previous day up to midnight without recording that | It advances that day's sample time | `TestClockThatWasAheadPastMidnightChargesNoHourTwice` |
| Denied deletions and copies were counted | The admission chose the account, and these handlers authorize later | A request counts only if its last decision allowed it | `TestDeniedRequestsAreNotBilled` |
| A download of 60 MB was lost with its gateway | Bytes entered the table when the request ended | They enter it every 128 KiB | `TestRunningTransferIsReportedOnce` |

A `usage-interval` of over a day left days without a sample, which are not charged. Samples are now at most 12 hours apart.

**Cost.** One lock and one map lookup for each 128 KiB of an account's transfers. It was not measured.

**Rejected.** Flushing by time, which would leave the bytes before a stall unreported. Omitting every 403, because a deletion that a lock refuses was authorized.
