# Are the tests as strict as in ce83044?

Two readers who had changed no test compared ce83044 with 443ddc81, by reading. **Their answer is: not entirely.** They found no longer timeout, shorter stall or new skip in a test that ce83044 had.

They read all 75 changed files under `test/`, `cmd/` and `.ci/`, and the recent changes of 103 files under `internal/`. Of 172 removed tests under `internal/`, all were traced to their commits, but only 25 were compared with their successors.

A third reader, who had changed none of them either, then [compared the rest](#the-removed-tests) and the later changes. **The answer stays: not entirely.** Three differences remain, and one test is still outside CI. All readers were models.

## Restored

| Test | What it had lost |
|---|---|
| `TestTrueTimeIsLocatedOrRefused` | Four fifths of its histories |
| Tenants of cached buckets | The eviction at version 5, and a grant that does not cover the bucket |
| The disks of a witness at version 4 | Three of four sequences. Restoring them [found a fault](../bugs/renamed-witness-lost-its-fences.md#the-rewrite-for-witness-sets-lost-the-second-fix) |
| A former member that lacks a chunk | The check while the recorded member is unreachable |
| The unread disks of a witness | A crash after a late disk has supplied a fence, and a read error on one of two files. Both pass |
| `TestModelCheckFailsWithoutJumpTerms` | It was skipped, because its search took 27 s. It now starts at seed 202, takes 0.1 s, and found the same violation in 50 of 50 runs |

## Still weaker

| Test | Difference | Why it stays | What covers the difference |
|---|---|---|---|
| `eraseDisks` of the simulation, `EraseDisks` of the fault suite | With half of the storage nodes erased, one keeps its witness state | The product has changed: the witness set then stays as it is until an operator names the nodes as destroyed. That command confirms the metadata disks too, which the random suites must not do | `TestErasedHalfStopsNoServiceButKeepsTheSet`, which is new, and `TestErasedStorageMajorityJoinsOnceNamedAsDestroyed`. Neither has load |
| Every `devtest` cluster | It waits for the first leader balancing, so no test overlaps with that | The overlap was accidental, no test asserted anything about it, and it had broken three tests | The fault suite and the simulation start their load without that wait |
| `failRack` | It adds an extra rack at its fourth attempt, needed or not. That would hide a check that wrongly outlasts three full racks | CI draws a random seed, so a stricter rule could not be shown to be stable in a few runs | Nothing. To restore it, add the rack only after a code with more than three times its parity in shards |
| `TestConversionKeepsShardsUnderFaults` | It is new, needs a flag, and CI sets none. It has also lost its workload of locks | A seed takes minutes. Seed 1 passed once, in 156 s on 3 cores | The conversion tests of the fault suite, without power losses |

## The removed tests

170 tests of ce83044 have no test of the same name. The 57 `TestKnownIssue…` among them asserted a symptom, and were only matched by name with the commit that fixed it or stated it as a limit. The other 113 were read beside the tests that their commits added. Shared helpers were read only where a verdict depended on them.

| Commit | Subject of the removed tests | Verdict |
|---|---|---|
| 0c7a587aa, 1c5589054, 2cdc72643, 7ca868be5, 895d7c4a3, 9c3182f3b, d98a9c487 | Serving below cluster version 4 | The code is gone. The assertions for version 4, and for retries of older requests, remain. An acknowledgment now ends the loss of the system range |
| 847699e97 | Witness files on the data disks | The design is gone. Two cases that still apply to the migration had no successor, and are restored |
| d34ec2e63 | Uncompared disks and unchecked members | As strict or stricter: a disk with a last copy is now kept until the loss is accepted |
| e11f8d668 | Positions of past times, date conditions | Dates: stricter, with a model and seeded omissions. Times: a time before the last stop may now be refused, and the test bounds the number of refusals |
| 9099e2de6 | Invocation IDs that a fork can repeat | Those IDs are now ignored, so such a client's retry has no token. Logged attempts keep their tests |
| a0708dfe8 | Takeover of a node's name | Stricter: a host with data is refused too |
| 728e0d1cb | The history of the volume range | Replaced by 5,000 random tiers that include that range |
| 6580783bf, 859ed939f, 9ef00dd23, b3900ec74 | Rounds, leadership transfer, the collector, cached tenants | Equivalent, or restored earlier |

## Expectations that changed with the design

- A restart without witnesses needs `confirm-disk --destroyed-storage-nodes`, where a replacement and a decommission sufficed.
- A rolling restart without a majority of the witnesses stops writes after the first restart, not the second.
- A hung `state-dir` stops the registration of a boot, which survived one hung data disk.
- From cluster version 5, a leader that gets no valid time refuses writes for as long as that lasts. It used to resume them.
- After a recovery, four of six rollback times among the writes of version 3 are refused.

## Changed after that review

| Test | Change | Cause | Verdict |
|---|---|---|---|
| `TestLongCopySendsItsHeaderEarly` | Its cluster has the default `min-part-size` | Its upload could be delegated, and the recall then waited for the two stopped nodes. That 503 remains a cost of delegation | Narrower: its subject is intact, but it no longer completes a delegated upload |
| The damage matrix | It recalls its open upload | Each cell waited a minute for a recall from two erased nodes, and the damaged metadata had no part records | Equivalent to ce83044, which had no delegation. No cell damages the shards of parts that are still delegated |
| `TestServiceResumesAfterPowerLossesWithDeadMachines` | It runs before the other simulations, with the same limit | It took 31.6 s of 30 beside them, when starting the nodes alone took 6 s | As strict in its limit, but on a less busy process |
| `TestSiteKeepsLockedVersionsAndFailsBack` | It waits for the first scan | It received 50 bytes instead of 30. Probably the scan and the feed both fetched two versions | The test is new, and its assertions are unchanged. The double fetch is not asserted anywhere |
| `TestRecreatedBucketIsPreparedWithTheClusterVersion` | It waits for the inheritance | That runs in the background | As strict |
| `TestShardsOfARetiredVolumeAreAdoptedAndSwept` | It waits until every slot is filled | The planner reported its health before it had read the adopted record | The final check is unchanged, but a status that is briefly healthy passes |
| The returning disks of a witness | More cases, and real placement records | Two fixed faults | Stricter |
| The quarantined chunk with two copies | The known issue became four tests | A fixed fault | Stricter |
| The model check of delegation | It has erased disks and a widened volume | The new rule for recalls | Stricter |
| `TestRecallFromRestartedMembersNeedsHalfOfTheInitialOnes` | A recall ends earlier without a minority of the disks | The same rule | Weaker by design: with two old images of three, it loses the parts after 10 s, not after `repair-delay`. The change had dropped one such case. It is back, with the loss asserted |
| The seeded bugs of the fault suite | Their runs wait 30 s for reclaiming | After the seeded loss, that wait can never end | As strict: each bug must still be reported under its rule, and other runs keep their timeout |
| `TestMemoryLimitLeavesSpaceForGarbage` | It expects 8,448 MiB for a large heap, not 6,400 | The limit was raised on purpose | As exact |
| CI | It runs the seeded bug of delegation, and opens a stored fixture of format 5 | | Stricter |

The last commit that this covers is f59172ff7.

A second review confirmed these:

| Change | Verdict |
|---|---|
| The 30 s for reclaiming, and no wait for health after a failure | As strict. The first applies only to a seeded bug, which must still be reported under its rule. The second applies only to a scenario that has already failed, after its reads |
| The long operator histories run in parallel | As strict. Their names, and so their seeds, are unchanged, and each still holds the lock that keeps it apart from the measured scenario |
| The first five steps of `.ci/run` run at once | As strict. With stubs for the commands, a failure of each of the nine steps failed the script, in both layouts of the cores |
| `TestMemoryLimitLeavesSpaceForGarbage` | As exact: 256 + 4,096 + 4,096 MiB |

A reader who had written none of them checked three later changes:

| Test | Verdict |
|---|---|
| `TestRefusedHTTPSUploadKeepsItsConnectionUnlessTheCPUsAreSaturated` | As strict as its predecessor, together with `TestLateDiscardSlotShowsSaturation`. That one now also asserts that a late slot closes connections, and that the closing ends |
| `TestRoundsNeedQueueingDelayAndSeveralArrivalsEach` | It had lost the bulk commands, and a duration between the two limits. Both are back. Its other cases changed with the rule |
| `TestDifferenceOfLongKeysFitsIntoCommands` | Simulated time had removed the bound on the pull's CPU time. It is back for builds without the race detector, where the test takes 3 s of its 60 |
