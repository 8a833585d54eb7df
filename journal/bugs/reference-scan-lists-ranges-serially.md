# The reference scan listed the ranges one after another

**Found by** `TestResumptionsUnderRandomFaults` with seeds 1 to 3, 6 rounds and a timeout of 90 s. Its first failure was answered with other seeds and limits, which a review of changed tests noticed.

**Symptom.** After a power loss under load, the cluster served but was not healthy within 90 s. A scan of 200 to 400 ranges took 30 to 44 s, against 7 s without load, and a replaced disk needed three scans in a row.
In the repetition, seed 1 passed. Seed 3 failed while the status said "listing the ranges", and seed 2 during the first pass. Both shared their 4 cores with other tests.

**Cause.** One cause is that each range's answer gave the key of the next request. So the step took one majority read for each range in sequence.

**Fix.** The scan reads the ranges that the controller's directory knows 64 at a time, and then follows the ends that the ranges have reported. An outdated directory costs single reads.

**Cost.** One range state for each range in memory during that step.

**Tests.** `TestRangesAreListedConcurrentlyDespiteAnOutdatedDirectory`: 640 ranges take 11 round trips instead of 640. The model checks of the scan use the prefetch too.

```sh
go test ./test/simulation -timeout 0 -v -run ResumptionsUnder -resumption-count 6 -seed-count 3 -progress-timeout 90s
```

**Not shown: that this command now passes.** No idle cores were available after the fix. Beside a whole CI run at a higher priority, seed 3 failed in its third round with 18 repairs running,
while heartbeats took 4 s and a controller needed 30 s to start. The listing then took 2 s of a scan of 96 s, and the lookups 54 s. The earlier failure with 3 degraded volumes is still unexplained.
If it fails on idle cores, look next at the two passes: each has one reader per metadata node, which pauses for as long as a page took, also if that was only latency.

The log of seed 1 no longer has the failed creation of `archive-listing-*`.
