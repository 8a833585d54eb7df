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

One run of `TestManifest` had [a write gap of 2.5 s](write-gap-in-the-fault-proxy.md).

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
