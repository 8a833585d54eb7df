# A black-box fault suite

## Problem

Promises P1 to P5 need a check that shares no assumption with the code. The suite was written from the promises, the design and the
command line alone. The system's code was read only afterward, to diagnose failures and to seed bugs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Unknown outcomes | Leave timed-out operations open, or retry them | Retry with the same token until there is a definitive response. Checkers get exact (the final listing must equal the acknowledged writes), and every timeout also tests the tokens. |
| Linearizability of 400 writers | One Porcupine search; a direct check | Porcupine copies a bit set of all operations at each step, which is tens of GB for 760,000 operations (computed, not tried). Unique contents fix the order of the winners, so one pass checks real time along that chain. Porcupine rechecks it in windows, with four operations per version, and checks a second workload of 8 clients in full. |
| Partitions without root | Network namespaces; a switch in the product; a proxy | A proxy on each advertised address. It stalls bytes and delivers them late, which is harsher than dropping them, and found the bug below. `/proc/net/tcp` is slow with many sockets, so dialers are identified only once a link is blocked. |
| Dropped responses | An HTTP proxy; the client | The client records the response and then discards it, so the checker knows the original outcome and compares it with each retry's. |
| Seeded bugs | Build tags; an overlay | `go build -overlay` leaves nothing in the product. |
| Proof of repair | Trust `status`; look at the disks | Both: the flipped byte sequences must reappear on a disk, and then three other disks are erased. |

A read without ReadIndex is visible only between a new leader's first write and the old leader's stepping down, and writers block on a
gateway that is cut off. So one fault pauses the leader and partitions it together with one gateway, and separate readers keep starting
requests there. The short run then saw 27 stale reads.

## Failures found

No history had a wrong answer. The runs shared a 32-core machine with other work, at load averages of 30 to 360.

### In the system

**A lagging follower flooded its leader with probes.** In `TestManifest` with 400 writers, a follower stayed "catching up" for 30 to 50 s after
2 of 24 faults. The leader then grew to 3.5 GB, and when a third node restarted, the key had a write gap of 45 s. A profile showed a full core in
`raftLog.Entries` under `handleMessage`. etcd raft answers each heartbeat response of a probed follower with another append, here 1 MiB read from disk,
and every ReadIndex round causes a heartbeat. The leader now steps one such response per tick (2dafde9). Since then the suite bounds the memory of every node
in every scenario, not only under overload. Wrong guesses: a stale report in the controller, and a snapshot loop.

**Small chunks survived only 2 disk losses at 4+3**, because they had 3 copies. This was found by listing the promises against the design. They now have
one copy more than the code has parity shards, and `TestErasureCoding` includes them.

**`node confirm-disk NAME` did not find a node by its name** in the long run's build. With the build of 85c11d7 it succeeds.

**A metadata node panicked at a manual split** on a nil audit logger. The binary had been built in the middle of an edit; 85c11d7 passes the logger.

### In the suite

| Symptom | Cause | Replacement |
|---|---|---|
| `TestUploads` waited forever after erasing a disk | It waited for an unhealthy status, but repair had already restored full redundancy on the other nodes | It restarts the node at once, waits for every readiness probe, and then trusts `healthy` |
| Write gap of 2.07 s at the start of a long run | All writers waited for the last creator, whose retry the client had delayed by 2 s on purpose. No request was sent in the gap. | No barrier; the bound and the seed are unchanged |
| Early reclaiming failed the scenario, but only as "no response" | A GET of missing bytes is retried for longer than the client's attempt timeout | A version that stays unreadable for the whole operation timeout is reported as lost |
| `node confirm-disk NAME` failed in all 7 phases of a passing long run | The suite tolerated any error from an admin command | Every command but a decommission must succeed |

### Not resolved

- A write gap of 3.7 s in a trial at a load average above 200, before the probe fix. It began after its fault had ended, and the median GET of that run took 125 ms.
  Either cause fits; the history cannot tell them apart.
- On a saturated disk, `status` can show `data_under_replicated` with no repair running for 15 to 45 s. It always recovered. The probable cause is that gateways avoid
  a slow node for 12 s, and volumes opened meanwhile have a vacant slot. Writes in that interval have fewer copies, as `docs/use/guarantees.md` states.

## Results

One long run on a 32-core virtual machine that other work kept at a load average above 100. No history had a violation.

| Test | Result |
|---|---|
| `TestManifest` | 571,000 operations, 37 leader faults, 14,537 dropped responses; longest write gap 1.11 s |
| `TestUploads` | 201,204 uploads in 604 s under 65 faults. Completions won 33,875 races against aborts and lost 26,526; against lifecycle aborts, 14,846 and 14,829. Files then occupied 1.033 times the 5.8 GB that the live data needs. |
| `TestListings` | 18,864 pages under 50 faults, while the range count grew from 14 to 214 |
| `TestLocks` | 26,291 operations under 7 clock settings; 5-second locks could be deleted 6.8 to 8.0 s after their PUT |
| `TestErasureCoding` | Full redundancy 3 to 8 s after each restart on 3 empty disks; 54 flips in known bytes repaired within 10 s |
| `TestMixedFaults` | 343,000 operations under 58 faults |
| `TestOverload` | 1,503 `SlowDown` responses; the gateway peaked at 369 MiB |

Confined to 2 busy cores, the short run passes in under 6 minutes.

## Independent check of the four replacements

A model that had written neither the suite nor the system compared each replacement with its predecessor. None had changed the seed, the 2 s write gap or
the 3-minute progress timeout.

| Replacement | Verdict | Action |
|---|---|---|
| No barrier after the manifest's creation | As strict. All writers still send `If-None-Match` at once, their random streams are the same, and the gap still counts from the first acknowledgment. Late creators now also race with updates. Probes wait for the first write, as they did behind the barrier. | None |
| Readiness probes in place of the wait for an unhealthy status | Weaker. Only the demand for an unhealthy status was wrong, and only where enough nodes remain for repair. The change also dropped the check that a stopped node is reported as dead, the absence that starts repair before the node returns, and the hold after restoring an old disk. | Every second disk loss, starting with the first, waits for `nodes_dead`, and for an unhealthy status if too few nodes remain. The others keep the immediate restart, which is a different case. The hold is back, and the probes stay. |
| An unreadable version counts as lost | As strict for the system: every history that failed before still fails, and a `5xx` no longer counts as reading a version back. The label is less specific, since any read that stalls for 3 minutes gets it. | None |
| Admin commands must succeed | Stricter, with three gaps: the timeout of a command had grown from 30 s to 1 minute, any error of a decommission passed, and a `verify` that reported damage was retried. | The timeout is 30 s. A decommission may only be refused as infeasible or outlast it. A report of damage fails at once. |

The commit of the second replacement had also stopped flipping bits in objects over 8 MiB. Their first chunk is sampled again.

With these changes `TestUploads`, `TestLocks`, `TestErasureCoding` and `TestMixedFaults` passed their first short run. The long run above predates them.

No scenario starts more than one gateway, which hid a bug: gateways have no internal address, and the controller refused every one after the first as a
duplicate of the empty address. `TestGatewaysDoNotConflictOverTheEmptyAddress` covers it.

## Recoveries

`recover` may lose acknowledged writes, which every checker treats as a violation. Three designs were considered:

| Design | Verdict |
|---|---|
| Infer the lost writes, remove them from the history, and run the existing checkers | Ambiguous under continuing load: deleting a lost version succeeds too, and a delete marker is seen only through listings. It would also put a tolerance into every checker. |
| Stop all clients from the failure until an inventory is taken | Exact, but no request would meet a half-recovered cluster. |
| A new workload and checker for the lossy interval; the others pause for the 10 s before the failure and restart right after it | Chosen. The old checkers permit no loss. Their one addition is `AccessDenied` for a deletion that the scenario marks as sent during the hold. |

`Sequences` gives each key one client, so a key's history is a list. `CheckRecovery` replays it against a sequential model, and searches for the shortest lost suffix that explains
every response. Only then does it ask whether that loss was permitted, so a report says how old the write was. It replays attempts, not operations, because the retry of a lost write
rightly creates another version. The measured loss is a lower bound: a lost mutation that no later response depends on is not counted.

The first model reported 26 violations, all its own. It lacked the documented rule that a version gets another ETag if it becomes current again after an `If-Match` write has won against it.

| Run, on a host with a load average of 100 to 160 | `recover` | Lost mutations | Oldest |
|---|---|---|---|
| All ranges, short | 6 s | 583 | 0.67 s |
| Some ranges, short | 9 s | 54 | 0.94 s |
| Some ranges, long, then with 5 recoveries (778 s, 2.1 million operations) | 8 to 26 s | 0 to 165 | 0.69 s |
| All ranges, long, after the fix below (374 s) | 10 to 13 s | 47 to 685 | 0.83 s |
| The main job on a `dev` cluster for 40 s, with `Sequences` beside it; all metadata disks and one storage disk | 6 s | 33 | 0.10 s |

Under the main job `status` showed a lag of 0.3 to 2.3 s in 34 samples, and `recover` reported 0.7 s, or 2.8 s for two ranges. Deletions request early rounds of the archive, so these
workloads probably lose less than one without deletions.

**Found: an overstated loss.** The long run failed because two ranges were reported as complete only until 10.1 s before the failure; an earlier short run had shown 18.8 s. No write older
than 0.4 s was missing. The first guess, a missing statement about idle ranges, was wrong. Both ranges had split off in the last second. The log that ends in a split has no time, and the reader
prefers it to the tails that it repeats, so the right side inherited the time of the log's start, which can be minutes old. It now gets the time of the last segment before the split.

**Not covered.** IDs are compared per key only, since they are unique only within a range. Unversioned buckets and changes of buckets or access keys are not written during the last 10 s.
After several recoveries the ranges of one bucket are on so few sets of nodes that only one span may keep its quorum.
The seeded bug without a deletion hold is reported after 43 s. A build that reclaims before the deletion is archived had no verdict within 65 s, because no scenario stalls the archive.
`TestUnarchivedRecordsReleaseNoChunk` and `TestUnarchivedReencodingKeepsTheSourceChunk` fail on it. A build without the ID skip fails `TestRecoveriesFromOneStateIssueDistinctVersionIDs`
and `TestRecoveryWithALongLagHoldsDeletionsAndKeepsLostBytes`.

## The long run with the archive and the intake

63d19d3, on 22 shared cores at a load average of up to 410. The two recovery scenarios ran as a second process, with 5 recoveries each. The run took 23.5 minutes and at least 22 GB.
12 of 16 scenarios passed, and no history had a violation.

| Failure | Cause | Fix, and the next run with the same seed |
|---|---|---|
| `TestOverload`: 2,039 of 3,000 uploads got a reset | The intake closed refused sockets with unread bodies. The Go SDK sends `Expect: 100-continue` but does not wait, and reports the failed write instead of the response. | Only a socket whose whole request has arrived is closed at once. The others discard their input until the client closes. No reset remained. The cost in throughput was not measured. |
| `TestOverload`: 4 dials timed out, and 29 after the first fix | The test. The kernel counted no overflow of an accept queue, but the client needed 8 s to start its goroutines, and `net.Dialer.Timeout` includes that wait. | The kernel enforces the same 3 s with `TCP_USER_TIMEOUT`, and a unit test shows that a full accept queue still fails. It passed at a load average of 340. |
| `TestRecoveryOfAllRanges`, fifth recovery: "no metadata node of this release answers" | The empty nodes listened, but had not opened their stores within the 3 s that `recover` waited. The operator tests had always waited for the liveness probe. | A starting node says so, and `recover` waits up to a minute for it. Passed in 753 s. |
| `TestManifest`: a write gap of 4.4 s | CPU starvation. The run had 672 writes and a median GET of 162 ms. In the longest gap, the peers noticed the fault only 5 s after the test had announced it. | None. On 8 cores of its own: 14,800 writes, and a gap of 1.0 s. |
| `TestUploads`: 19,667 uploads a minute, expected 19,900 | Probably the same. The median request took up to 2 s. The backlog was cleared twice, at up to 900 uploads/s, and the run ended within a third one. | None. At a load average of about 130: 20,000. |

On 2 cores that they shared with the operator tests, the two short recovery scenarios passed in 7 minutes. `recover` took 73 and 90 s there, against a timeout of 3 minutes.

## The long run of cluster version 5

8a6902e6 ran with `-parallel 12` on 18 cores and tmpfs, in 19 minutes. **Seven scenarios failed,** and no checker reported a violation.

| Scenario | Cause | Repeated on 8aee48b8, each in its own process |
|---|---|---|
| `TestUpgradeWithFailuresBeforeFinalization` | [A needless refusal of a decommission](end-of-a-quarantine.md#the-price-was-too-high-before-the-finalization), now fixed | Passed |
| `TestRecoveryOfAllRanges` | The test process reached its limit of 20,000 open files. Whether it leaks them, or 12 clusters' proxies need that many, is not traced | Unfinished at our limit of 740 s, without a failure |
| `TestReencoding`, `TestUploads`, `TestMixedFaults`, `TestRecoveryOfSomeRanges` | They timed out after that moment, so probably the same | Passed |
| `TestOperatorHistories` | Likewise | Three of four passed. The other found [a volume that never got its fourth copy](../bugs/drained-rack-blocked-a-fourth-copy.md), now fixed |

The long run has still not passed as a whole.
