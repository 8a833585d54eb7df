# Fair shares and early refusal

All figures are single runs on a shared virtual machine, with the servers and the load on separate cores.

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

### Still missed: everything on one core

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
