# Repeated runs of the tests of cluster version 6

**Problem.** CI had twice refused everything for one rare race, and most of the new code had never run under the race detector.

**Method.** The tests that were added or changed since 2c684eed ran on three saturated cores, beside up to a dozen other test processes and clusters.
Most unit tests ran 50 times without the race detector. About half of them also ran 20 or 50 times with it, and most others once.
Models and tests that take several seconds ran once.

| Kind | Tests | Runs | Failures |
|---|---|---|---|
| Unit tests | 224 | 10,755 | 2 |
| Unit tests with the race detector | about 200 | about 7,900 | 7 |
| Real clusters and the console: 50 runs each in `test/access` and `test/s3`, 11 in `test/clients`, 4 to 8 in `test/operator` | 48 | 917 | 1 |
| `test/operator`, with nodes built with the race detector | 25 | 25 | 0, and no report from a node |

## Failures

| Test | Failed runs | Cause | Change |
|---|---|---|---|
| `TestSitesConvergeAfterRandomEvents` | 1 of 9, then 0 of 10 | [The product](../bugs/locked-version-had-two-unique-etags.md) | Fixed there. The test is unchanged |
| `TestCheckerReadsOnlyTheListedBucket` | 1 of 50 with the race detector, then 0 of 1,000 | It wrote a field of its fake that a background request read. Two parallel tests failed with it | The field is atomic |
| `TestDifferenceOfLongKeysFitsIntoCommands` | 3 of 5 with the race detector | A pull of 9,000 keys has one minute, and needed about that much CPU time | A cheaper fixture (below), and then simulated time, in which that minute counts only waits |
| `TestPromotionExecutesNoRemovalBeforeTheDeleteDelay` | Every run | A later change read the cluster version from a term, which its fixture lacked | The fixture has one |
| `TestKnownIssueFailedDiskIsUnlockedDuringAHungWrite` | Every run | Its bug had been fixed meanwhile | Removed. The fix has its own test |

The timeout and the workload of the test of long keys are unchanged. Its fixture took snapshots that only another test reads, for 12 s each, and its store decompressed the same blocks for each key.
Without the snapshots the whole test took 125 s of CPU time with the race detector, and with a larger block cache 88 s. It can still time out if it gets well under one core.

## Wrong guess

`GOFLAGS=-race` does not instrument the nodes of a test, because `go tool` ignores it. `go version -m` showed that after a whole run.
The run in the table used a binary from `go build -race`, and a temporary edit of `devtest.BuildExecutable`. CI has no such run.

## Not repeated

The changed tests of `test/fault` and `test/scale`, and almost all unchanged tests. `TestConcurrentChangesAreNotDamage` passed four times, two of them with the race detector.

## A run of CI on a saturated disk

One whole run of the tests shared the machine with these repetitions. A sync took up to 380 ms, the load average exceeded 400, and even new clusters stayed unhealthy for 90 s. Nine tests failed.

| Tests | Cause |
|---|---|
| `TestKnownIssueFailedDiskIsUnlockedDuringAHungWrite` | Its bug had just been fixed |
| `TestBucketRollback` | [A product bug](../bugs/failover-in-doubt-refused-a-rollback.md), which slow heartbeats expose |
| `TestDecommissionOfADeadNodeRestoresRedundancy`, `TestImportFromRangestore`, `TestUpgradeFromFormat2` | The system range had no quorum for over 8 s, or requests got 503 |
| `TestRecoveryOfSomeRanges` | Two running metadata nodes did not answer `recover` in time |
| `TestWideCodes`, `TestLiveCopyOfRetriedPutIsRepaired` | A conversion and a repair had not ended after 3 minutes |
| `TestServiceResumesAfterPowerLossesWithDeadMachines` | It resumed in 31 and 34 s, with a limit of 30. On 5 cores beside less load it took 6 to 8 s, 12 times |

The last seven are attributed to the load by their symptoms and their time. Their node logs were not traced one by one.

A second run, with less load on the disk, passed all of those but the simulation, which took 40 and 43 s. Its log shows 12 to 17 s for the start of nodes that have no real disk, at a load average of about 500.
That run also found a data race in `TestGrowthSpansAWeekAndSurvivesAFailover`, which applied commands without the mutex of its fake cluster. It now takes that.

## Later runs, with a record of long waits

These ran on four oversubscribed cores, with temporary files in memory, while changes for speed landed. In a copy of the tests, the polling helpers and `context.WithTimeout` logged each wait that used over a third of its timeout.

| Test | Observation | Cause | Change |
|---|---|---|---|
| `TestStarvationCausesNoFailoverOrRepair` | An earlier failure | [The product](../bugs/sudden-starvation-avoided-a-storage-node.md) | Fixed there |
| `TestKeyThatARestoredPrimaryWritesAgainIsCurrentAtItsSecondary` | Failed once | [The product](../bugs/restored-primary-blocks-its-link.md) | Fixed there by its author. 8 of 8 then passed |
| `TestConsoleShowsTrafficAndBuckets` | Failed once | It read the title while an overview was overdue, which takes 4 s | It reads again while the title says so. 15 of 15 then passed |
| `TestKnownIssueStorageNodeIsReadyBeforeItIsAWitness` | Failed once, with the race detector | It took the first change of the witness set, from three members to the two that had a state, for the set of three. It then blocked the next change. 13 of 68 runs passed through such a state | It waits for a set that is not changing. All 68 passed |
| `fillFileSystem` | 62 s of 120 | Probably: tmpfs undoes a whole `fallocate` if the node takes a block meanwhile. Three traced runs showed no retry | It allocates 4 MiB at a time |
| `TestMigrationFromFormat1` | 55 s of 120 | Each check read the command line of every thread of the host | It reads the threads only of a process whose first thread has exited |
| `TestScanMakesTheConsumedETagsEqual`, `TestScanFindsTheVersionsBetweenThePagesOfTheSecondary` | 52 and 26 s of 60, with the race detector | CPU time | Simulated time under the race detector, and real time without it |
| `checkLiveImport` | 44 s of 120 for the first versions after a restart | Not traced. The whole test took six times as long as usual | None |
| Four tests of `internal/node`, with the race detector | No leader 30 s after `init`, once | Attributed to the load: one of those clusters alone uses 0.7 cores, and the four shared the cores with about ten others and two builds | None |
| `TestFormatFixture` | No leader 30 s after a start, with up to 330 nodes on the four cores | The load: a start took 5 to 7 s with 66 nodes, and 26 to 31 s with 198 | None |

The resumption simulation took 5 to 17 s of its 30, in 8 runs. What it waits for was not traced here.

**The missing leader in `internal/node` is no slow election.** In an instrumented run with the race detector the system range had a leader 0.5 s after `init`. Its first controller term then runs PBKDF2 twice,
to wrap and to unwrap the new cluster key, which took 1 s in that build. On saturated cores the term began about 7 to 13 s after `init`, in 7 clusters whose logs were read.
Until then requests fail with "no replica is the leader". The failure itself did not recur in 18 such clusters. Nothing was changed.

One [failure while `TestFormatFixture` wrote its fixture](metadata-cost-of-a-part.md) has [a probable cause](../bugs/fixture-test-counted-a-second-write-attempt.md).

**`TestPowerLossAfterHalfOfTheWitnessesAreErased` failed in 1 of 13 runs,** while a CI run with a higher priority shared its cores. A request got no answer for 3 minutes, before the test had injected any fault.
In those minutes, tests in simulated time on the same cores took 20 to 35 times as long as in earlier contended runs, and the cluster became healthy when they sped up. It is therefore attributed to starvation, and the test is unchanged.
Whether the cluster should have served some requests with that little CPU time was not examined.
