# Tests that had failed without a traced cause

**Found by** earlier runs of the test suites, and a review of their records.

**`CrashClone` could deadlock a running store.** `Link`, `Lock` and `ReuseForWrite` of Pebble's `MemFS` take a read lock twice. The tests now use `internal/crashfs`,
which keeps a clone from overlapping them. `TestCloneDoesNotDeadlockWithWrites` hangs on a plain `MemFS`.

**The other failures did not recur, and remain untraced.** These loops ran at 6558a93, up to 17 at once on 6 cores of a loaded host.

| Test | Passes |
|---|---|
| `TestHandOverLeadership` | 500 of 500 |
| `TestSlowDownloadFinishes` | 500 of 500 |
| `TestClusterResumesWithoutOneNodeOfEachTierAfterACrash` | 501 of 501 |
| `TestManifest`, `TestUploads`, `TestErasureCoding`, without `-long` | 20 of 20 each |

One run of `TestManifest` had [a write gap of 2.5 s](../bugs/write-gap-in-the-fault-proxy.md).

**Open.**

- Only `-long` asserts the write gap and the upload rate, and it has not passed. A run on 16 cores of a busy host, with all scenarios at once, was stopped after 20 minutes: 11 tests had passed, 3 had failed, and 6 had not ended.
  `TestManifest` had a write gap of 32 s, and in both recovery scenarios `recover` exceeded its minute while it was still making progress. The load average was over 200.
- On the same host, three short tests failed once each: `TestRecoveryOfAllRanges` on 2 cores (no restarted node answered `recover`), `TestAcceptedReplicasRestoreRangesWithoutAMajority` (no system leader 30 s after a start),
  and `TestFullStorageDiskReportsDamageAndDeletionFreesSpace` (the test could not fill its tmpfs). Soon after the last two, the hypervisor was taking 60% of the CPU time.
- `TestStarvationCausesNoFailoverOrRepair` failed 1 of 56 runs under heavy contention, with an EOF from a storage node. The RPC server's `handshakeTimeout` may count the starved time.
- The `last-flush` cells of the damage test need a MANIFEST that ends with a flush, and the test cannot force that. One cell missed it in all 12 rounds at a load average over 200. With 104 such clusters at once, 4 cells failed.

The last two have [fixes](ci-steps-side-by-side.md#tests-that-failed-by-chance).

`TestUncommittedDeletionKeepsANullVersionThatWasLockedLater` could fail if a pause took over 20 ms, or if the gateway still retried a canceled deletion after the restart.
It now waits for the pause and kills that gateway. Timing only decides how many deletions reach the survivor's log.

## The long run on 6 cores, in parts

**`TestRecoveryOfAllRanges` passed** at 4552c174 in 972 s, with five recoveries of 47 to 306 ranges and 1.3 million operations, and no violation. `recover` took 34 to 94 s, and the oldest lost write was 0.9 s old.
[Its reference scans](reference-scan.md#round-trips-on-saturated-cores) took up to 92 s.

**The checkers' reports after an earlier timeout were probably no fault of the product.** Two checkers learn the permitted losses from the output of `recover`. A short run that was made to fail just before it reads that output
had one history that was not linearizable, 29 unreported losses and 40 unexpected responses. The losses that it printed were at most 0.31 s old. One that was made to fail later, in the wait for health, had no report.
The histories of the earlier run were not kept, so its own reports could not be checked. The test's failure message now names these two checkers.

**29 more scenarios passed:** 28 in one process, four at a time, and then `TestOverload`. So did three of the four histories of `TestOperatorHistories`; the fourth was stopped for lack of time.
Each history took about 6 minutes, so they now run in parallel. The slowest others were `TestWideCodes` (850 s), `TestLocks` (585 s), `TestSecondSite` (530 s) and `TestConversionAcrossDisasters` (460 s).
`TestManifest`, `TestUploads`, `TestListings`, `TestMixedFaults` and `TestRecoveryOfSomeRanges` did not run.

## A run of the whole CI at a load average of 1,200

A run on ffc4a66f shared its 32 cores and its disk with eight other sets of clusters, one of which kept the disk busy for 11 minutes. A higher `nice` priority had no effect, because the kernel shares CPU time by session first.
The unit tests and the race detector passed. 23 tests of `test/fault`, `test/operator`, `test/s3`, `test/scale` and `test/simulation` failed, and the run was ended before the damage matrix.

Each failure was a timeout or a missing leader, such as a readiness probe that answered 503 for 3 minutes, or a resumption after 70 s instead of 30. No checker reported lost data or a wrong answer.
The packages took 1.7 to 7.5 times as long as in the next run, on 50c02444, which had the higher priority for its whole session and passed all of them. The failures were not traced one by one,
so a bug that shows only under such starvation is not ruled out.
