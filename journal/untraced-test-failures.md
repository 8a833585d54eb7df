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

- Only `-long` asserts the write gap and the upload rate, and it was not run.
- Each run had its own network namespace, so none could show a port collision.

`TestUncommittedDeletionKeepsANullVersionThatWasLockedLater` could fail if a pause took over 20 ms, or if the gateway still retried a canceled deletion after the restart.
It now waits for the pause and kills that gateway. Timing only decides how many deletions reach the survivor's log.
