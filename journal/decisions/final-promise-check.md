# Independent promise check

The checks were written and run from the documentation, apart from the system's code.

## Commit 371d85f, on 75 machines

15 metadata and 60 storage machines of 4 cores, 5 replicas, `--min-part-size 1KiB`. Each fault ran once, under the main job with 9,000 agents and parts of 1 KiB.
**No run gave a wrong answer or lost an acknowledged write.**

Beside that load, `promisecheck` ran on one driver machine, and a scratch client on all 15. It had 480 agents that uploaded locked images of 2 to 51 parts and aborted 2% of them,
and 135 `If-Match` writers on 45 locked manifests. It retried connection errors and `5xx` at random gateways, so uploads spanned the outages, and took any `4xx` but a failed
precondition as a violation. It logged each acknowledged version. Afterwards it listed the versions, tried to delete each, and read each in full by version ID, comparing its SHA-256, lock mode and date.
It also checked for a second winner of a manifest generation, a stale manifest and a visible aborted upload. In a rehearsal it reported a digest that we had changed in its log.

| Fault | Images; manifest versions | `promisecheck` operations | Result |
|---|---|---|---|
| 60 s with `--range-max-size 2MiB` and 150 `range split` commands: 22 ranges became 607. Two metadata nodes were decommissioned, one of them the first controller. | 24,024; 48,753 | 63,733 | No failed request of the main job or the scratch client; the slowest took 1.06 s. 177,609 parts/s, gates **168** / 80 / **672**. |
| SIGKILL of all nodes, after each boot had 31 witnesses. A metadata node of the system range and a storage node stayed down. | 20,169; 37,741 | 61,717 | No command. Writes resumed 3.7 s after the restart; `status` showed no unavailable range at its next sample, after 5.2 s. |
| Power loss of all nodes for 13 s, with the marks erased | 14,544; 24,689 | 44,235 | No command. The last waiting request succeeded 3.9 s after the restart; `Healthy` after 12 s. |
| The same for 2 s, and the controller's node stayed down | 9,755; 16,715 | 32,536 | `503` for 33 s, until we ran the `node confirm-disk --all` that `status` printed. The last waiting request succeeded 3.3 s after that. |

The last three shared a cluster, and each verification also read the versions of the faults before it.

- After the last fault, the lock check of `promisecheck` took 64 s, against 10 s in the first run. It waits for a new 5-second lock to expire, and the three outages added up to about 55 s.
  That fits the documented lengthening of locks until `clock confirm`; we did not run that command.
- The first run logged `snapshot failed` 69 times, each for a replica that existed already or overlapped another. Both nodes were decommissioned by the end of the run.

Not checked: erasure-coded parts beyond the few objects of `promisecheck`, partitions and clock steps. The main job reads back only samples of its own images, and the
[limits of the simulated power loss](separate-machine-faults.md#not-covered) apply.

## Commit 005be2d

It changes only the hand-over of leadership at a graceful stop. `TestHandOverLeadership` had failed once on 2 cores, probably because the hand-over reported success
while no follower was ready; `TestHandOverWaitsForASuccessorThatIsBrieflySuspect` covers that case. The wider checks below were not repeated.

| Check, local | Result |
|---|---|
| `promisecheck` for 90 s, with a graceful restart of each metadata node, a kill and a pause | 307,282 operations, no violation. Longest manifest gap 0.25 s; nodes stopped within 0.13 s. |
| Long fault suite, beside a full test run | Passed. Longest manifest gap 1.20 s; stored bytes 1.012 times the live data. |

## Commit 061925b

This commit restores the append window of 2 MiB. No run returned a wrong answer or lost a write, and **the distant follower case now passes**.
While a majority was up, the longest gap measured on a key was 1.16 s, not counting clients of a paused gateway. Four reported gaps exceed 2 s; see the findings.

The machines and clients are those of the f7796e6 check below. Local runs shared 32 cores with the long fault suite, at a load average of 100 to 180.
Each run was made once, and every run is listed.

| Promise | Faults | Requests | Result |
|---|---|---|---|
| Catch-up, 40 ms of added delay on one drained metadata node; separate machines | 2 pauses of 15 s of the other nodes | 421,103, with 223,113 tag sets and 8 completions of 10,000 parts | **Longest gap 1.14 s** on 32 keys (11.2 s at f7796e6). No error; `Healthy` between the pauses. |
| P1 to P5; separate machines, 150 s | Power loss of a metadata node twice, once with a storage node, and of all nodes once; 1 two-way and 2 one-way partitions of 7 to 8 s; a pause of 10 s; two metadata clocks 10 years ahead in turn, each while its node became the controller | 461,088 operations of `promisecheck` | Passed. Status reported `clock_skew`. Manifest gap of 10.0 s at the power loss of all nodes. |
| Write gap under the main job, 3,000 agents; separate machines, 60 s | A metadata and a storage node paused for 15 s; power loss of a metadata node for 8 s | 13,241 parts/s; 87,982 scratch requests | No wrong answer or unexpected error. Longest gap 0.97 s on the 48 keys of the other gateways. |
| Main job, 25 s; local | A metadata and a storage node killed for 8 s; in a second run, paused for 15 s | 10,879 and 10,842 parts/s | No wrong answer. Only connection errors, in the run with kills. |
| The benchmark's manifest load, 25 s; local | The leader and a storage node killed for 8 s; in a second run, paused for 15 s | 1,691 and 1,749 winning writes | No second winner or lost update. Longest gaps 0.53 s and 0.57 s. |
| P3, P4 for contested keys; local | 12 pauses and 12 kills of the leader, each during a split | 535,118 | No stale read and no second winner. Longest gap 1.16 s. |
| Bodies up to 20 MiB over HTTPS, slow clients, ranges; local | 4 kills and a pause of storage nodes | 150 PUTs, 1,495 GETs | Every byte was right |
| P1 to P5 with 5 replicas and 4+3 erasure coding: 7 + 8 nodes, parts of 160 KiB; local, 75 s | 4 kills of 2 metadata and 3 storage nodes at once; the last 5 nodes stayed down during the verification | 206,159 operations of `promisecheck` | Passed. Longest manifest gap 1.04 s. |
| README: `dev --demo`, `go install`, `dev`, the AWS CLI commands, `status`; with another directory and base port | None | | Passed. The uploaded version was read back, and its deletion was refused. |

### Findings

- **The main job reported write gaps of 2.04 s and 2.59 s locally, and 2.21 s on separate machines.** Each is the time from the start of the load to
  the first completed image, before any fault: the first two seconds have no completion, and every later second has some. The 1.75 s at f7796e6
  is the same interval. That metric counts completions in all buckets, so it does not measure the gap of a key; the scratch client does.
- **The manifest had no write for 10.0 s when all nodes lost power for about 4 s.** The controller was back after 5.3 s, and uploads had resumed by 7.6 s.
  The gap equals the checker's request timeout of 10 s, and a power loss closes no connection, so the writers probably waited for that timeout.
  This was not confirmed with another timeout. The limit of 2 s does not apply to this fault, but this gap hides any shorter one in the same run.
- **Clients of a paused gateway wait for the whole pause,** as documented. That raised the main job's listing p99 to 13 to 14 s in the runs with a pause.

### Not checked

Not repeated after f7796e6: tokens across bucket recreation, full disks, old disk images, catch-up without added delay or with 12 ms, the six
real clients and ceph/s3-tests. Checked at neither commit: clocks that are behind, wrong clocks on a majority, power loss or partitions with 5 replicas
or erasure coding, the README's test command, the figures in the performance pages, and access control.

## Commit f7796e6

No run returned a wrong answer or lost a write. **The write gap of 2 s was exceeded in one run, with a distant follower**, and the check stopped there.

### Method

Separate machines: 3 metadata nodes of 4 cores, 4 storage nodes of 3 cores and one client, with round trips of about 2 ms. Local runs shared
32 cores with the long fault suite. Besides `promisecheck`, a scratch client pins each writer to one gateway, so that a healthy gateway cannot hide
a stall, and counts errors by gateway. On keys with 4, 24 and 120 `If-Match` writers it also checks that each GET, HEAD and LIST returns at least
the newest generation that any client had seen before the request.

### Results

| Promise | Faults | Requests | Result |
|---|---|---|---|
| P1 to P5, power loss on separate machines | One metadata node 3 times, once with a storage node; two of them twice; all three 4 times, once 1 s after a restart; all nodes 3 times | 347,832 operations of `promisecheck`, 898,216 scratch requests | Passed |
| P1 to P5, partitions on separate machines | 11 of 7 s: 6 two-way, 5 one-way; one pause | 389,637 and 1,053,323 | Passed. Longest gap 1.07 s on the gateway that was never cut off, with no error there. |
| P3, P4 for contested keys, local | 13 pauses and 12 kills of the leader, each during a split | 684,639 | No stale read and no second winner. Longest gap 0.96 s. |
| Write gap, separate machines | Each metadata node paused for 15 s, together with a storage node | 990,783; 256 keys in 17 of the 19 object ranges | Longest gap of any key 1.05 s on the other gateways, with no error there |
| Catch-up, separate machines | 5 pauses of 10 to 15 s, the last 0.5 s after the previous one ended | 910,372, with 23 completions of 10,000 parts and 136,449 tag sets of 3.8 KB | Longest gap 1.65 s, no error |
| Catch-up, 12 ms between all metadata nodes | 4 pauses of 8 to 15 s | 481,184 | Longest gap 1.02 s, no error |
| Catch-up, 42 ms to one metadata node | 2 pauses of 15 s of the other nodes | 397,408 | **Gaps of 11.2 s and 10.3 s**, see below. No error. |
| Bodies up to 20 MiB over HTTPS, slow clients, ranges; local | 4 kills and a pause of storage nodes | 155 PUTs, 1,640 GETs | Every byte was right |
| P3, tokens after 3 recreations of a bucket; local | Splits, a killed metadata node, a kill of all nodes | 1,806 retries | All returned the original outcome and changed nothing |
| Full metadata disks; local | Nearly full on one and on all nodes; `ENOSPC` on one and on two | 333,642 | No loss and no panic; see the `507` below |
| Status after replaced members; local | Two of three members return as old images while the third is away | 900 versions | Degraded until the third returned; then all were intact, also without it |
| Main job, 3,000 agents, 25 s; local | A metadata and a storage node killed for 8 s | 21,902 parts/s | No wrong answer. Longest write gap 1.75 s; p99 of listings 180 ms and of restores 206 ms. |
| Six real clients; reported cases | None; HTTP and HTTPS | 11 and 10 for each scheme | Passed |
| 220 selected ceph/s3-tests | None | | 217 passed (one with a teardown error), 2 failed as documented, 1 skipped |

### Findings

- **Paced appends starve a distant follower.** 8ce04bf limits a range to 256 KiB per round trip to each follower: 6 MB/s at 42 ms. One range
  received about 11 MB/s of tag sets, completions and parts, and the distant node was drained, so that it led nothing. It fell behind without any
  fault, and the status said `Degraded`. When another node was paused, every key of that range stalled until the backlog had been sent.
  With the earlier limits (512 KiB per append, 2 MiB in flight) and the same faults, the status stayed `Healthy` between the pauses and the longest gap
  was 0.76 s. Each build ran once.
- **One nearly full metadata disk causes `507` for a moment.** Its ranges refuse writes until their leadership has moved: 16 requests, and a gap
  of 0.5 s. The guarantees named that error only for ranges whose replicas are all full, and now name this case.

### Runs that were repeated

- The first ceph/s3-tests run passed 215. Two more tests failed inside the client's `awscrt` package, before they sent their request.
  The run in the table has that package disabled.
- The first old-image run restored four of five storage nodes. It lost 206 of 1,200 versions and ended `Healthy`. That is the documented outcome
  for a volume whose members are all old images, but the members were not recorded. The run in the table has a current member in every volume.
- The first full-disk run did not reach `ENOSPC`, because its writes fit in the allocated WAL files. The second added tag sets.

### Not checked

Clock jumps; the main job with a paused node; the benchmark's manifest load; erasure-coded volumes; 5 replicas; the commands in the README; the
figures in the performance pages; access control. The [limits of the simulated power loss](separate-machine-faults.md#not-covered) apply.

## Earlier checks

| Check | Commit | Result |
|---|---|---|
| Long fault suite | 78000be | Passed. Longest manifest write gap 1.03 s; stored bytes 1.012 times the live data. |
| Long fault suite, beside a full test run | ef2fdc2 | Passed. Longest manifest write gap 1.93 s; stored bytes 1.014 times the live data. |
| Six real clients over HTTP and HTTPS; reported cases; dropped responses with boto3 | 78000be | Passed |
| 220 selected ceph/s3-tests | 78000be | 217 passed (one with a teardown error), 2 failed, 1 skipped |
| By hand: full disks, loss of a majority, `confirm-disk`, clock skew, too many lost shards, paused nodes, revocation, the README | 78000be | One broken promise, below |

**A metadata node's disk fill was not reported.** With its file system full, status said healthy, and the node then exited. ef2fdc2 reports
the disk, and `TestMetadataDiskFillIsReported` covers it.
