# Large parts and large reads

## Problem

On a quiet machine, 8 MiB parts (8 storage nodes, 4+2, 32 agents) ran at 1,405 MiB/s and 6.9 server CPU-seconds per GiB, against
targets of 1,536 and 4.7. A 32 MiB GET ran at 1,776 MiB/s and 110 ms of CPU, against a target of 6,965 MiB/s.

Everything below was measured while other jobs held the load average of the 32 cores between 35 and 150, and shared the disk. That
raised the baseline's CPU time from 54 to about 69 ms per part. Rates vary by a factor of 2 between runs; CPU times are steadier.

## Roofline of an 8 MiB part

| Work | Unit cost, s/GiB | Bytes per byte of the part | ms per part |
|---|---|---|---|
| MD5: 1, 2, 4 or 16 streams per pass | 1.77, 0.99, 0.90, 0.22 | 1 | 13.8, 7.7, 7.0, 1.7 |
| AES-GCM, both ends, 5 of 6 shards | 0.27 | 2.5 | 5.3 |
| Copies from or to memory outside the CPU cache: HTTP body, TLS input, TLS output | 0.30 | 3.5 | 8.2 |
| Loopback TCP between nodes (assumed: the cost of a cached read, at both ends) | 0.15 | 2.5 | 2.9 |
| CRC-32C | 0.08 | 1.5 | 0.9 |
| Reed-Solomon (from the profile) | 0.15 | 1 | 1.2 |
| Direct write and sync ([direct I/O](direct-io.md)) | 0.33 | 1.5 | 3.9 |
| Sum with 2 to 4 streams per pass | | | 30, or 3.8 s/GiB |

The last profile had two more terms. Page faults took 12%, because a run of 6 GiB starts with cold heaps, and a first touch
costs 0.6 to 0.8 s/GiB (2.0 to 3.6 for huge pages). The Go runtime's monitor thread took 9%: it sleeps for 20 µs at a time, and
timers are expensive on this virtual machine.

## Changes for parts

| Change | Microbenchmark | CPU ms per part, one run each, cumulative |
|---|---|---|
| Before | | 71.0 |
| CRC-32C by carry-less multiplication | 3.7 to 13.6 GB/s uncached, 22 to 40 cached | 72.3; its share of the profile fell from 6% to 2% |
| One free list for buffers from 1 MiB | | 64.3 |
| Multi-lane MD5, before the two-stream code | Below | 60.5; with that code its share fell from 33% to 16% |
| Pooled TLS output buffers | | Not timed alone; growing them had taken 2.2% |

Alternating runs, all changes with the [overload fix](group-commit.md#overload): 70.4 and 67.1 ms before (545 and 615 MiB/s), 49.4 and
53.1 ms after (995 and 979 MiB/s). That is 6.3 to 6.8 s/GiB on the busy machine. The same ratio would give 5.1 on a quiet one, which misses 4.7.

| MD5, MB/s on one core | 1 stream | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|---|
| `minio/md5-simd` 1.1.2 | 506 | | 864 | 1,467 | 1,833 | 1,921 |
| **`internal/md5lanes`** | 593 | 1,085 | 1,191 | 2,475 | 4,909 | 4,214 |

The library copies its input, and cannot be told to wait for other streams. Waiting is necessary: a node hashes 23 parts per second
for 14 ms each, so hashes rarely overlap. A chunk now waits while its own write runs, and not at all if writes are fast. I had expected
full batches, but this workload has 4 agents per node, and a vector pass costs as much as two scalar streams. Hence the second routine,
which interleaves two streams in integer registers.

Not kept:

- **Huge pages for buffers:** 57.3 against 60.5 ms, within the noise, with a first touch that is 3 to 5 times as expensive.
- **48 MiB in flight instead of 96:** 62.2 ms.
- **TLS without the socket buffer:** not built. A copy within the CPU cache costs 0.01 s/GiB, and each record would need a system call.
- **`klauspost/crc32` 1.3.0:** its AVX-512 path for this polynomial is disabled.

## Large GET

Direct writes leave nothing in the page cache, and filling it costs 4.6 s/GiB on this machine. Each gateway read its own copy, and reads
that queued for 65 ms were hedged to the other copies. Each row has the same runs, in order; the dataset is what a 3 s PUT phase wrote, so
a slower PUT makes the GET easier.

| Variant | GET, CPU ms | GET, MiB/s | PUT, CPU ms | PUT, MiB/s |
|---|---|---|---|---|
| Local copy, unlimited hedging (last run only) | 134 | 2,709 | 253 | 448 |
| **Local copy, hedge budget** | 61, 61, 96 | 4,010, 2,709, 3,957 | 244, 222, 254 | 501, 555, 491 |
| One preferred copy for all gateways (first run only) | 139 | 2,592 | 252 | 448 |
| The same, written through the page cache (0b04a50) | 92, 87, 91 | 4,053, 4,149, 4,490 | 312, 288, 469 | 576, 597, 352 |
| Local copy, all copies written through the page cache (dd97d10) | 51, 65, 54 | 2,677, 1,621, 6,570 | 735, 310, 669 | 107, 331, 267 |

I expected the preferred copy to win, and committed it first. But three reads of four then cross TLS, and at 90 ms per GET 16 cores
cannot reach the target. Large chunks are replicated only in clusters under 8 nodes, where most gateways have a local copy. The choice
has a price: on this machine a large PUT takes up to three times the CPU and runs at about half the rate. It applies to `PutObject` only,
since the parts of backups are rarely read soon.

dd97d10 gave 6,656 MiB/s at 64 ms per GET and 267 MiB/s for PUT in one more run, in which a storage node peaked at 1,046 MiB.

**We then removed the write-through.** It halves the rate of every large PUT, which is how restic and s5cmd write, to speed up only reads
of what was written moments ago. Part of its GET gain was not real either: the slower PUT phase leaves half the dataset. A backup store writes
far more than it reads, so the best overall is direct writes with a local read, and the GET target is missed.

A read-ahead of 2 MiB with verification in steps of 256 KiB gave 45 against 51 ms, and 4 MiB gave 96 against 87, so both stay as they were. Not built: `sendfile`
after verifying a mapping, which would save two copies, but could send other bytes than those verified.

### One copy for cold reads

With direct writes and local reads, 16 readers got 1,000 to 3,900 MiB/s, and the disks delivered each object up to three times. Medians of 3 runs:

| Variant | MiB/s | MiB read from disk |
|---|---|---|
| Local copy | 2,453 | 4,221 |
| One copy for all gateways | 3,755 | 3,439 |
| That, with the kernel's read-ahead off | 4,149 | 2,358 |
| That, prefetching exactly the requested range instead | 4,693 | 2,359 |
| **That, and the local copy once a chunk is hot** | 4,875 | 2,896 |

The read-ahead of 8 MiB had loaded neighboring shards that this node would never be asked for, which is probably why the preferred copy lost above. On a quiet
machine, 1, 2, 4 and 8 reads before the switch to the local copy gave 4,395, 4,299, 4,139 and 4,256 MiB/s; it is 2, because 1 had a run of 3,125.
