# Fair shares and early refusal

Up to "Intake and the run queue", which has the current design and figures, all figures are single runs on a shared virtual machine, with the servers and the load on separate cores.

## Problem

| Load | At 1a5c041 | Cause |
|---|---|---|
| One customer with 500 buckets | Another's p99 rose from 133-193 to 527-893 ms | The tenant was the bucket |
| DeleteObjects from 1,000 buckets | 1 to 3 of 2,000 succeeded | All ran at once, and timed out together |
| 800 slow readers of 3.1 MB listings | 2.5 to 2.8 GiB resident | Responses were in no budget |
| 100 slow uploads, spool of 512 MiB | 6 of 9 other customers got SlowDown | A file reserved its whole chunk |
| 16,600 partial headers | Every new connection failed | A connection was evictable only before its first byte |
| 3 and 10 times the capacity, timeout 2 s | 27-39% and 2-14% of the peak | See below |

## Shares

- **Calls and buffers** have a tree of two levels, tenant and bucket. One map lookup finds the bucket, which points to its tenant. Idle nodes stay
  allocated, so a small read allocates less than before. The reserve for small calls tests the tenant's backlog: by bucket, 500 buckets would take it.
  The other customer's p99 is now 121 ms beside 500 buckets, and 104 ms beside one.
- **DeleteObjects** reserves its workers in a pool like that of the buffers, before its body is parsed. An earlier prototype had 8 slots, and served 31 requests per
  second. We rejected slots: a batch of one key would take a whole one, and a tenant whose range is unavailable would hold all of them. The pool serves
  34.4 per second to 1,000 clients, against 37.9 to 32.
- **Responses and the spool** can be neither taken back nor waited for, because a client may hold them for minutes. A fixed headroom fails with the second slow tenant.
  So a tenant may hold a multiple of what remains free, as in a switch's shared packet buffer. The 800 readers now cost 343 MiB, and 758 of them get SlowDown.
  Reserving the largest possible page before the query was not built: it would allow only about 32 listings at a time.
- **The spool** has two multiples, so that a file that has begun can finish. With the 100 slow uploads, no other customer fails.
- **Unfinished headers** are in one list, oldest first. A header that arrives in one read on a used connection never enters it, so it takes no lock.

## Early refusal

A flow is unbounded until a wait has been too long. Its bound is then a quarter of the cost that it was granted during that wait, and follows the measured waits.
A shorter fixed timeout (0.6 s) reached 90% and 83% in an earlier prototype. We did not take it: it also refuses a tenant within its share whose large chunks wait 0.8 s,
and closed-loop uploads that wait seconds for a buffer and would all succeed. Bounding by the age of the oldest waiter admits 5 s of work in the first 0.5 s of a tenfold overload.

Parts of 256 KiB, a timeout of 2 s, the cluster on one core and the gateway on three. The peak is 1,050 to 1,280 parts/s. The figures are successes per second from the third second on.

| Step | About 4,000 arrivals/s | About 12,000 |
|---|---|---|
| Bounds that start at a timeout or a disconnect in the queue | 147, and no SlowDown | 138 |
| The buffer queue also learns from clients that have left by the release | 465 | 290 |
| The call queue does too; new transfers overtake started ones only in turn; pacing only at a median scheduling delay of 10 ms | 1,150 | 420 |
| Refused bodies are dropped in the kernel (`MSG_TRUNC`) | | 760 |
| A refusal closes the connection if over 64 KiB are unread | | 920 |
| A trimmed backlog is refused at 256 requests per tick | 1,200 (104% of the peak) | 960 (81%) |

The last result is not robust. While other work loaded the host and the peak was 345 to 841 parts/s, two runs gave 106% at 3 times the capacity, but 43% and 40% at 10 times.
A refusal costs the gateway about 0.25 ms, so its three cores are nearly saturated even on a quiet host.

The wrong guess was that a queue sees its clients give up. A FIN travels behind the body, and the body of a waiting upload is unread, so the gateway
served requests whose clients had gone, and counted them as successes.

The second surprise was a leak. A transfer's admission takes no capacity, so once new requests were 1.4 s older than the started ones, all of them passed. The wait stayed
at 1.4 s, just under the threshold, and the rest of it moved to the two buffer queues.

Immediate refusals are limited to one per unit of served cost, and the others wait 1 s. Without that, clients that retry at once would spin.

### Everything on one core

18,000 clients offer 50,000 parts of 4 KiB per second, with a timeout of 2 s. The peak is about 7,800. No key lease expired.

| Pacing of new connections | Parts/s |
|---|---|
| Before this work | 3,670 |
| Only at a median scheduling delay of 10 ms | 1,250 |
| Always on a storage node (kept) | 2,580; 3,410 |
| The same, also while an overloaded queue is empty | 2,480 |

A process's scheduling delay does not show that it takes CPU time from its neighbors. Most clients time out while their sockets wait for intake, where
the tenant is unknown, so the other customer's p99 is 3 s in every row. At 20,000 arrivals from 8,000 clients, goodput stayed at 98% of the peak.

## Other customers

Servers on 8 cores, 6 s of load. Each p99 is the slowest of about 60 probe requests, in ms. None failed beside Rangestore. MinIO's aggressor had one bucket.

| Aggressor (buckets) | Listing | Worst operation | MinIO: listing | Worst operation |
|---|---|---|---|---|
| 8 MiB parts (128) | 34 | 226 | 858 | 2,813 |
| Copies (400) | 14 | **335** | 2,473 | 5,619 |
| DeleteObjects (1,000) | 37 | 104 | 7,525 | 15,203; 52 errors |
| 8,000 clients of 4 KiB parts (1,000) | **193** | 249 | Did not finish | |
| Downloads (100) | **115** | **312** | 7,870 | 7,870 |
| Listings (100) | **331** | **454** | 15,151 | 15,151 |
| 1,000 slow uploads (1,000), 84 s | 8 | 23 | | |
| 1,000 slow downloads (100), 56 s | 8 | **380** | | |

The first six rows ran beside tests on the other cores. With one bucket and 240 to 300 samples, listings gave 26 and 64 ms (35 and 65 before this work), and
downloads 86 and 255 ms (84 and 257). We did not trace the misses. The main job gave 50,600 parts/s at 134 µs, against 49,300 at 137.

## The starvation meter

It slept for 100 ms, the usual period of a CPU quota. A throttled process woke at the start of each period, and measured no delay. The intervals now step
through 0 to 100 ms by the golden section, and the window has twice the samples. A gateway that was stopped for 90 of every 100 ms under 4,000 clients then measured 0.67 s, and kept its key lease.

## Intake and the run queue

### Ten times the capacity

Goodput was 47%. The gateway's three cores were 97% busy, and the cluster's core only 65%. A refusal took about 0.2 ms: a goroutine, two epoll registrations,
authentication, and discarding the body. Admitted calls waited 40 ms in the same run queue, the limiter took that for the cluster's delay, and its limit fell from 620 to 350.

Now the accepting goroutine keeps new sockets as bare descriptors, peeks at the bucket, and serves them in fair order. A tenant whose calls wait gets one connection per
16 units of work. The rest get a fixed response for about 35 µs. The cluster's core is then 97% busy. The exemption by scheduling delay is gone.

| Design | 10 times, timeout 2 s | One core, 18,000 clients, timeout 2 s | Other customer's worst p99 there, s |
|---|---|---|---|
| Before | 47% | 19%, 25% | 3.0, 3.2 |
| Bare descriptors, one connection per 6 units | 107% | 63%, but no SlowDown at all | 4.1 |
| Abandoned small uploads and sockets start an overload; one per 16 | | 45% | 1.5 |
| At most 640 accepts per second and gateway (rejected) | | 67% | 19 |
| Intake limited to 1/16 of the time (rejected) | | 59% | 4.5 |
| Accept and refuse in turn; a tenant without waiters at the accept is not paced | 107% | 44% | 0.4 |
| That test at each start instead | | 49%, 63% | 0.9, 0.8 |
| Refusal after 0.25 s within the budget (kept) | 110%, 130%, 110% | 48%, 51%, 45% | 0.5, 0.7, 0.6 |

Figures above 100% mean that the 64 clients of the peak did not saturate the cluster, or that the host's load changed. At 3 times the capacity we saw 112% and 85%.
Two more runs of that build, at a host load average near 190, **missed at 3 times with 72% and 73%**, and gave 95% and 88% at 10; they were not traced.
After refused uploads were drained instead of reset, one run on a quieter host gave 100% and 102%.
With a timeout of 30 s, 8 to 10 times gave 88%, 57% and 85%, and one core 80%, 58% and 81%. The low runs had dips of seconds on a disk that other work used; we did not trace them.

**One core stays missed.** 10,000 refusals per second take 34% of it, mostly in the kernel's accept and close. Leaving sockets in the kernel's queue gains 10 to 20 points,
but locks every other customer out. Small uploads never reported that their clients had left, which is why the second row had no SlowDown.

### Other customers

We ran both setups: the aggressor's buckets as one tenant, and as one tenant each (the root key created them).

- **Downloads.** An execution trace showed 32 runnable goroutines on average, and a request waits behind them at each step. Large reads are now late after 2 ms in the run queue.
  The median listing fell from 62 to 28 ms, and a conditional update from 261 to 127, with the rate inside the noise. A quarter of the minimum limit gained nothing more.
- **Copies and 8 MiB parts.** A bare `fdatasync` took 25 ms beside them, and a small PUT 100. Large one-chunk bodies had the 75 ms target of batches, which they never join. With 25 ms,
  in alternating runs, the worst p99 beside copies fell from 1,212, 652 and 706 to 268, 295 and 285 ms, at 239-273 against 236-255 MiB/s. The rest is a throttled disk that also holds the Raft logs.
  We suspect, but did not trace, that the baseline rises because a gateway at its minimum limit counts as unloaded.
- **Many tenants.** They took the pools' headroom, so a 256 KiB PUT waited for a turn behind all of them (median 495 ms; 90 with the bypass). Ordering the pools by virtual time
  left 331 ms, and could starve large requests. Idle bulk flows of the limiter now have a small credit.
- **8,000 clients.** Nearly all slow requests start in the first 0.4 s, while the load generator opens its connections in the process of the probe. A probe in its own process saw
  listings of 37 to 54 ms, and 20 to 26 before this work (on the loaded host). So our guess that the server causes this miss was wrong.

### Final figures

p99 in ms of about 100 requests per operation, or more with slow clients. Loads start operations for 10 s. Rows with * ran on 6 cores of a heavily loaded host, and not in alternation;
the others on 8 cores of an idle one, whose disk is throttled to 450-750 MB/s after some gigabytes. No answer was wrong, and no probe request failed beside Rangestore.

| Aggressor (buckets) | One tenant: listing | Worst | A tenant per bucket: listing | Worst | MinIO: listing | Worst |
|---|---|---|---|---|---|---|
| 8 MiB parts (128) | 20, 33, 14 | **311, 426, 445** | 18, 15, 16 | **384, 656, 314** | 928, 1,587, 1,075 | 4,006, 3,685, 3,924 |
| Copies (400) | 9, 25, 11 | **268, 295, 285** | 32, 9, 38 | **999, 1,111, 1,072** | 3,109, 2,199, 1,718 | 8,736, 4,490, 4,791 |
| 8,000 clients (1,000) | **325, 370, 333** | **388, 370, 378** | **339, 290, 272** | **693, 755, 808** | A node exited (one run*) | |
| The same, probe in its own process | 54, 48, 37 | **276**, 137, 136 | 49, 42, 42 | **718**, 127, 140 | | |
| DeleteObjects (256)* | 46, 46, 27 | 203, 109, 185 | 31, 36, 72 | 229, 192, **893** | 10,352, 7,747, 9,503 | 29,119, 28,653, 28,787 |
| Downloads (100)* | 71, 78, 89 | **262**, 203, **388** | **106**, 82, 68 | 210, **276, 305** | 13,568, 13,806, 13,361 | The same |
| Listings (100; MinIO 10)* | 74, 87, **101** | 173, 190, 227 | **110, 209**, 78 | 193, **394, 674** | 23,944, 22,522, 24,463 | The same |
| 1,000 slow downloads (100)* | 9, 9, 8 | 223, 59, **540** | | | 94, 104, 99 | 118, 104, 259 |
| 1,000 slow uploads (1,000) | 10, 4, 5 | **1,767**, 79, 89 | | | 223, 80, 81 | 223, 80, 91 |
| 200 slow uploads of 64 MiB (200) | 6, 7, 6 | **499, 478, 487** | | | 383, 68, 79 | 3,885, 68, 79 |

On the idle host, one run of an intermediate build gave 71 / 166 for downloads (59 / 238 with a tenant per bucket), 91 / 155 (60 / 170) for listings, and 5 / 42 for slow downloads.

| Slow clients | Share of the offered rate | MinIO |
|---|---|---|
| 1,000 downloads | 99.6% each | 99.6% each |
| 200 uploads of 64 MiB | 99% each | 99% each |
| 1,000 uploads of 8 MiB | **87% with 27 SlowDown, 90% with 26**, 99% | 99% each |

Three copies of those uploads need 580 MB/s. In a further series this build reached 99%, and ba8b9ee 99% and then 95% with 15 SlowDown, once the disk was always busy at 450 MB/s.

The main job, 15 s, alternately: ba8b9ee gave 41,443, 47,615 and 47,608 parts/s at 166, 135 and 139 µs. With only these changes it gave 36,736, 54,425 and 52,672 at 166, 135 and 131 µs. All gates held.

### Overload on 0b6e85f: missed

The runs above used a few cores of a shared host. These ran on an idle host of 32 cores, with parts of 256 KiB and a timeout of 2 s. The target is 80%.

| Run | At 3 times the peak | At 7.2 to 7.8 times | Timeouts there | vCPU wait, s |
|---|---|---|---|---|
| 1 | 75% | 57% | 12,842 | 3 |
| 2 | 105% | 40% | 87,132 | 136 |
| 3 | 72% | 56% | 9,338 | 1 |

The peaks were 1,075 to 1,517 parts/s. We have not traced this. Two guesses: the lower peaks of the shared host flattered the earlier ratios, and since 5a5aca2
a refused upload whose body is still arriving gets a goroutine and is drained, where it was reset for 35 µs. Next: alternate that commit with its parent on an idle host.

## A regression at the start of a second load

2,000 clients send parts of 1 KiB for 15 s to 1 bucket, and then another 2,000 to 500 buckets. The servers have 6 cores and tmpfs, and `min-part-size` is 1 KiB, so uploads are delegated.
The table has another customer's highest p99 in ms, which is that of a GET followed by a PUT with `If-Match`. The limit is 250. The builds alternated on 32 vCPUs.

| Load | ce83044 | 4552c174 |
|---|---|---|
| First on its cluster, 1 bucket | 149; 94; 97 | 131; 74; 75 |
| First, 500 buckets | 153; 86; 90 | 117; 107; 91 |
| Second, 500 buckets, after 1 bucket | 208; 138; 83 | **425; 671**; 218 |
| Second, 500 buckets, after 500 | 187; 131; 89 | **350; 263; 261** |

So the number of buckets is not the cause, and the medians stay under 55 ms. The first second of a second load serves 3,000 to 32,000 parts, against 35,000 to 54,000 at ce83044,
and system work then waits 8 to 96 ms on average in the storage nodes' queue. In the six runs that counted them, on another host, the other customer had no errors.

**Wrong guess:** the recalls of the first load's delegations, which are due 5 s after it. With a pause of 10 s between the loads, six runs had 297 to 507 ms; six without it had 281 to 593.

**It needs delegation.** With the servers on 4 cores, the second load had 556 and 507 ms, and 4,000 and 3,000 parts in its first second. Between these two runs, one with the default `min-part-size`,
which delegates nothing, had 175 ms and 31,000.

### The cause: credit from the first load

The load generator creates its uploads through any gateway, and sends each one's parts to one gateway. So three quarters of the delegated uploads need a recall at their first part, and each recall asks every member of up to 16 volumes.
A new gateway has credit for 64 delegations, but the first load let it save up to 1,024. A build that logged its requests for delegations and recalls showed that, and its limit was varied.
The cells have the second load of three runs. Three clusters ran at once, each with 6 cores and 4 for its load generator. The vCPUs waited 227, 0 and 1 s for the host in the first three rows, and 123, 1 and 50 s in the others.

| Build | Delegations | Recalls | All ended within, ms | Thousands of parts in the first second | Other customer's p99, ms |
|---|---|---|---|---|---|
| ce83044 | 0 | 0 | | 25; 46; 49 | 272; 206; 168 |
| Limit of 1,024 | 2,001 | 1,511; 1,473; 1,507 | 1,276; 610; 846 | 3; 21; 12 | 481; 350; 397 |
| The same, with each upload created at its own gateway | 2,001 | 11; 11; 9 | | 25; 66; 54 | 737; 354; 157 |
| Limit of 256 | 1,027 | 774; 774; 795 | 994; 889; 537 | 3; 3; 20 | 555; 648; 324 |
| Limit of 128 | 516 | 357; 385; 386 | 545; 561; 389 | 13; 35; 25 | 374; 279; 281 |
| Limit of 64 | 262 | 203; 192; 207 | 719; 574; 257 | 12; 33; 32 | 327; 288; 227 |

Every first load had 260 delegations, and about 195 recalls unless its uploads were created at their own gateways. The recalls explain the slow first second.
They do not explain the third row's p99, of which one run had a quiet host and 354 ms. A guess, not tested: 2,000 delegations that began together also commit their 64 parts together.

**The limit is now 64, which is the initial credit.** 4d169ded6 and that change alternated, with two clusters at once and 10 cores for each load generator:

| Limit | Other customer's p99 in the second load, ms | Thousands of parts in its first second | Main job on tmpfs for 15 s, parts/s | CPU µs per part |
|---|---|---|---|---|
| 1,024 | 278, 379; 269, 458; 256, 346 | 17, 11; 27, 5; 29, 18 | 33,479; 54,942; 63,002 | 232; 142; 123 |
| 64 | 134, 164; 145, 208; 102, 118 | 37, 38; 41, 34; 48, 48 | 58,875; 60,208; 60,884 | 133; 130; 128 |

All six runs now hold 250 ms, and none did before. The main job held its gates in every run; its first one was the first load on a new virtual machine.

**The price:** if thousands of uploads are created before any sends a part, only 64 per gateway are delegated, even on a cluster that has been busy. A new cluster always behaved so.
The main job on 60 + 15 machines was not measured again. A limit on concurrent recalls was not built: after a power loss, those that wait 5 s for a dead node would hold its slots.

**Wrong guesses:** recalls of the first load's abandoned uploads, again, and an admission limit that had adapted to parts without commits. The recalls are of the second load's own uploads.

### A listing beside bulk parts

It can miss its p99 of 100 ms: 75 to 101 ms in the first load and 105 to 224 in the second, in six runs on a host that stole CPU time. Reverting the pacing of connections changed neither miss.

Then ce83044 and 4d169ded6 alternated, with the servers on 8 cores. The vCPUs waited 227, 0 and 1 s for the host in the turns of ce83044, and 123, 1 and 50 s in ours. The p99 in ms:

| Storage | Load | ce83044 | 4d169ded6 |
|---|---|---|---|
| Disk | First | 26; 51; 47 | 76; 50; 49 |
| | Second | **112**; 73; 79 | **120**; 63; 99 |
| tmpfs | First | 56; 61; 54 | 78; 68; 71 |
| | Second | 88; 94; 96 | **104**; 83; 93 |

**The second load is no regression.** Both builds are near the limit, and missed it only in the turn in which the vCPUs waited longest. The first load may be 7 to 22 ms slower on tmpfs, within the limit.
No upload is delegated here. The storage nodes grow by 1,140 to 1,270 MiB in the first load and by 200 to 350 in the second, so new memory does not explain why the second is slower. That is not traced.
