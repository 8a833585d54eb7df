# A second recovery forgets the dates that the first one lost

- **Found by** an independent check of date conditions. With clocks 300 s ahead and a stalled archive, `recover` lost a version. After `clock confirm` and a second `recover`, its date got 304 for the older content.
- **Cause.** The date lies between two recorded periods, so only `ReconciledWallUs` covers it. The second recovery replaces that by a lower time.
- **Tried.** Keeping the maximum across recoveries removes the 304, but fails `TestRecoveryWithCorrectClocksReplacesAFutureChangeTime`: after a recovery with clocks a day ahead and a second one with correct clocks, even new objects get 412 for a day. Not kept.
- **Found by that attempt,** in a gateway test only: without the second recovery, they get that 412 today. Exempting new versions would pass the lost dates of rewritten keys.
- **Open. Left to try:** store in the range the interval of dates that each recovery may have lost, instead of one upper bound. That needs new logged fields.
- **Tests.** `TestKnownIssueSecondRecoveryForgetsLostDates`, `TestKnownIssueRecoveryWithClocksAheadPostdatesChanges`.
