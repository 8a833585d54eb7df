# CI took 46 minutes while most cores were idle

**Problem.** One run of `.ci/run` on 32 cores took 46 minutes: build and lint 1.5, `go test ./...` 17.7, the damage matrix 7.2, the seeded bugs 8.1 and
the race detector 11.6. `test/operator` alone took 17.5, because 47 of its tests did not call `t.Parallel`.

**All figures below come from a machine that other work kept at a load average of 100 to 1,500,** at low priority. They bound the durations from above.
No run on an idle machine was possible while this was written.

## Where the CPU time goes

Measured with `go test -json -exec`, as user plus system time of each test binary and its children.

| Step | CPU seconds | Largest parts |
|---|---|---|
| `go test ./...` | 3,900 | `test/fault` 1,490, `test/operator` 1,220, `replica` 200, `test/simulation` 180 |
| Damage matrix | 7,700 | 15 s for each of 507 clusters, 44% of it in the kernel |
| Race detector, with compilation | 4,300 | `replica` 1,100, `objectstate` 840, `metadata/archive` 340, `bench` 310, `controller` 300 |
| One build of the binary with its profile | 100 | |

That is over 8 minutes of 32 cores, so no schedule gets far below 10. The second limit is the disk: beside other work it completed about 7,000 writes and
2,000 discards a second, and 850 threads waited for it.

## What each change gained

| Change | Before | After |
|---|---|---|
| Parallel operator tests | 17.5 minutes | 3.0 minutes on 32 cores |
| The binary is built once before the tests | Each package that starts a cluster compiled it, all at once, for 100 CPU seconds each | 30 s once |
| Race detector and seeded bugs on their own 12 cores | 19.7 minutes after the other steps | Beside them |
| 23 cluster tests of `replica` in simulated time | Real election timeouts | 0.1 to 1.4 s each; 50 runs with 16 at once on 4 cores passed |

## Whole runs

Neither passed, and neither ran on an idle machine. Durations are in seconds.

| Run | Preparation | Tests | Damage matrix | Race detector | Seeded bugs | Total |
|---|---|---|---|---|---|---|
| Load average about 300 | 66 | 629 | 721 | 591, without 4 packages that did not build | 556 | 1,416 |
| Load average 500 to 1,500 | 53 | 745 | Stopped | 1,036 | 625 | 1,714 |

Most of the seeded bugs' time is one scenario, "queries ignore the part log", which ran for over 9 minutes; see [below](#two-waits-of-the-seeded-bugs).

With six packages at once, `replica` began after 330 s under the race detector and ended last. The four slowest packages now start first; that gain is not measured.

**One test stalled the disk for all others.** In the second run 12 cluster tests failed within the same minutes, most on timeouts. A probe that synced one
file measured 1 ms normally, and 3.6 s in such a stall. The first guess was the creation of the 100,000 member files of `TestStorageNodesWithManyMembersRejoin`,
but that takes 10 s and raised the probe to 0.15 s only. The stall came after the restarts of its storage nodes: about 5,000 threads then waited in syncs. That cluster is now on tmpfs. That a restarted storage node
syncs over 1,000 members at once is a property of the product, and remains.

## Two waits of the seeded bugs

A later run on an idle machine took 1,255 s: 71 s of preparation, then 713 s of the race detector and 471 s of the seeded bugs. The guess was serial builds, but they are parallel.
Two scenarios each waited out two timeouts of 3 minutes, and only the read's timeout is the evidence of the loss. These durations include the build, on 6 saturated cores.

| Seeded bug | The wait that proves nothing | Before | After |
|---|---|---|---|
| Queries ignore the part log | For a healthy cluster, after the reads had failed. A failed scenario now ends there | 462 s | 337 s |
| Early reclaiming | For stored bytes that match the live data. It lasts 30 s with a seeded bug, and 3 minutes otherwise | 517 s | 269 s. In two more runs a read met the loss before that wait, and they took about 200 s |

The longest is now `TestLocks`, at 294 to 386 s on those cores; it has no such wait. A shorter timeout for reads was rejected, because a stall could then pass as a loss.
The checks before the tests also run at the same time now; that gain was not measured by itself.

The step's pattern did not match `TestSeededBugsOfDelegation`, so CI never ran it. It detected its bug in 13 of 13 runs, and is now included.

## Options that lost

- **A semaphore of clusters across processes.** `go test` already runs at most one parallel test per core, and an operator cluster uses under half a core.
  A second limit would add a way to deadlock, for a test that starts two clusters.
- **A third group for the seeded bugs.** They would get about 4 cores, and some are detected only if the workload makes enough requests.
- **Seeded builds without the profile.** An overlay recompiles only the packages that depend on the changed one, in either mode.
- **All data directories on tmpfs.** It would remove the waits for the disk, but also the stalls that the tests meet today, and Pebble reserves 70 MiB for each WAL.
- **All cluster tests of `replica` in simulated time.** Of 50 converted tests, 8 hung. After a read error the engine sleeps for 5 ms, perhaps with a replica's
  mutex held, and synctest does not advance its clock while another goroutine waits for that mutex. Every test that injects read errors could hang so by chance,
  so they all keep real time. Four of the 8 showed something else: while the replicas of a range are unconfirmed or have diverged, the stores commit
  synced writes in a loop that waits for no timer. It ends in real time, and its cause was not traced.

**Wrong guess.** The tests that wait longest in `replica` were expected to convert. They are the damage tests, which cannot.

## Tests that failed by chance

| Test | Cause | Fix and evidence |
|---|---|---|
| `last-flush` cells of the damage matrix | They need a MANIFEST that ends with a flush. A compaction appends its own record. That it did so in all 12 rounds under load is inferred: a round of over 10 s has two flushes, and every second flush starts a compaction | After a miss, compactions fail until the damage is done. Without load, 12 cells needed 12 extra rounds both before and after. The failure itself was not reproduced |
| `TestStarvationCausesNoFailoverOrRepair` | The RPC server counted starved time toward its handshake timeout, which explains the recorded EOF. The failure itself was not reproduced | The timeout counts responsive time. `TestHandshakeTimeoutCountsResponsiveTime` |
| `waitForReplicas` in `metadata` | It assumed a leader at one instant | It waits for one |
| `TestExcessHTTPSConnectionIsResetWithoutSpareCPUTime` | If the test was descheduled, the client sent all requests over the admitted connections. The first guess, a refilled token bucket, needed 7 s and the test had taken 1 | No keep-alive. With a pause of 1 s inserted, 2 of 3 runs failed before and none after |
| `TestDevContract` | From reading: it probed the PIDs of killed nodes, and with 32,768 PIDs parallel tests reuse them within minutes | It compares the command line |
| `TestStorageNodesWithManyMembersRejoin` | From reading: a controller that started during the aging allocated the next volume ID of the test | The test stores the highest ID first |

These failures happened once each on the overloaded machine, and remain untraced. `TestSlowDownloadFinishes` exceeded its timeout of 2 s.
`TestFormatFixture` found no lost version in a rollback of a fixture that it had written during a stall.
In `TestRecoverNeedsAFlagToSkipUnreachableNodes`, a healthy cluster served no read for 2 minutes after the only survivor of the recovery was killed.
A failed test now prints the health checks, which that log lacked.

## Restored checks

- **Seeded bugs of the simulation** must again be detected under random faults. The objects are read before each wait for health. The check runs both default
  seeds, and needs a report from one; it formerly ran seed 1 alone. Each bug was detected in 2 of 2 runs.
- **Garbage records.** A new test requires that the first check in an idle range reports the disagreement. In a busy range the report can still be late.
- **The damage matrix** names destroyed storage nodes without confirming a metadata disk. Reading from 1 of 3 storage nodes still needs that statement.
- **Not restored: health during leader balancing.** A heartbeat can sample a transfer, and status then shows `ranges_electing` or `ranges_under_replicated` until the
  next one. Withholding such a report for one heartbeat would also hide a lagging replica from the check that a node is safe to stop.
