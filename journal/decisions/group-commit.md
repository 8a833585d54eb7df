# Group commit and staging

## Problem

One append and sync costs 200 to 300 µs of CPU whatever its size, and the whole cluster has 150 µs per part.
Batches must be large without a timer, and the work per shard small.

## Design

Each member has a queue of groups, and a goroutine that exists only while the queue is not empty. A group keeps
growing until it gets one of its disk's commit slots. A gateway sends 4 MiB to one volume before it rotates,
so few members are active at a time.

Commit slots per disk, `BenchmarkWriteChunk` with 4 KiB chunks, three alternating runs on a shared machine:

| Slots | 1,000 chunks/s | CPU µs per chunk |
|---|---|---|
| 1 | 83, 72, 76 | 78, 77, 80 |
| **2** | 86, 77, 86 | 80, 83, 80 |
| 8 | 89, 79, 79 | 86, 84, 76 |

The differences are within the noise, because the disk was saturated. Two slots let one batch transfer while
another syncs, and keep a hard disk from seeking between many files.

## Staging on arrival

The first version (37d9d92) queued payloads, and checksummed and copied them when their batch started. Its
profile showed CRC-32C at 3 GB/s. I had assumed 12 GB/s and suspected the implementation, but the cause was
the CPU cache:

| 4 KiB blocks, GiB/s | In cache | Not in cache | Not in cache, with a copy |
|---|---|---|---|
| CRC-32C | 19.3 | 2.0 | 2.0 to 2.4 |
| CRC-32 (IEEE) | 19.9 | 2.4 | 2.3 to 2.4 |

Now the goroutine that has just decrypted a payload checksums it, copies it into the group's buffer and
releases it, so the next frame is decrypted into the same cached memory. Only the header checksum, which depends
on the file offset, waits for the commit. The same commit (28519fa) decodes write requests into pooled memory.

| Version | CPU µs per chunk, two alternating runs | Allocations per chunk |
|---|---|---|
| Encode at commit | 107, 140 | 47 |
| Stage on arrival, pooled requests | 83, 81 | 24 |

[Batches](shard-batches.md) have since moved the checksum to the gateway, and replaced the pooled requests.
The two changes were not timed apart. In the profiles, CRC-32C fell from 3.7 to 0.8 µs per chunk and copying
from 9.1 to 7.5; decoding requests had taken 10.7.

## Busy or stalled

A timeout of 500 ms per write would move writes whenever queues are long, and the copies would lengthen them
further. Counting any response from a node as progress is not enough either: a gateway with one write behind
other gateways' writes hears nothing, and cached reads succeed on a disk that cannot write. So a gateway
counts reads and writes apart, and after 100 ms of silence asks the node for the age of its running batch,
which excludes time in the queue. Stalled attempts keep running, and only volumes without a stalled node are
tried, so a stall of all disks causes few extra writes.

## Throughput of the write path

Measured on a virtual AMD EPYC machine with one virtual disk (1.5 to 1.7 GB/s) that other jobs shared. The
benchmarks run clients and nodes in one process, with TLS and syncs, and CPU time covers both sides.

```sh
GOMAXPROCS=16 GOGC=400 go test ./internal/volume -run '^$' -bench 'WriteChunk/4KiB' -benchtime 200000x
GOMAXPROCS=16 GOGC=400 go test ./internal/volume -run '^$' -bench 'WriteChunk/8MiB-4' -benchtime 300x
```

| Write | Throughput | CPU |
|---|---|---|
| 4 KiB chunks, 3 copies, 4 nodes, 3,000 writers | 77,000 to 86,000 chunks/s (1.0 to 1.1 GB/s to the disk) | 80 to 83 µs per chunk |
| 8 MiB chunks, 4+2, 8 nodes | 830 to 990 MB/s (1.25 to 1.5 GB/s to the disk) | 4.6 to 4.9 s per GiB |

## Overload

With 600 agents, 8 MiB parts, 4+2 and 8 nodes on 2 busy cores, the cluster acknowledged 1.2 GB and had written 15 GB when I
stopped it. An earlier run had written 47 GB. I found four feedback loops by reading the code, and did not time them apart:

| Cause | Fix |
|---|---|
| `SlowDown` from one member moved the chunk, so five accepted shards were written again | Only the refused shard is sent again, to the same member |
| A batch over 500 ms counted as a stall even if all disks were that slow | The timeout follows the median disk. A second attempt waits for the live members of the first, and draws on a budget. |
| Spurious stalls left no coded volume, so chunks were stored as copies, at twice the bytes | That fallback waits longer in a slow cluster |
| A canceled write left the in-flight limit while its shards were still queued | It counts until the live nodes answer |

The first version had no longer wait for copies and a fixed price for hedges. It wrote 1.35 times the necessary bytes in one run, and
1.35 to 1.75 times in another, where nodes were starved for over 5 s. The final version, on a machine with a load average near 100:

| Run | Acknowledged | Written (1.5 times is the minimum) | Peak memory of a storage node |
|---|---|---|---|
| 32 agents, 16 cores | 6,144 MiB | 9,531 MiB | 277 MiB |
| 3,000 agents, 4 cores, ended by `--max-bytes` after 1,008 parts | 8,064 MiB | 15,641 MiB | 606 MiB |
| The same, stopped at a disk limit with 613 parts pending | 10,216 MiB | 17,304 MiB | 477 MiB |

No request failed before the end, and the third run logged no stall. In it one volume had a seventh member file, which suggests
a move by the rebalancer. I did not examine the second run's excess. A run with a part from all 3,000 agents needs 36 GB of disk, and was not made.

## Several failures at once

A fault run with three storage faults had a write gap of 3.9 s. I did not reproduce that run, but the code had three serial waits: each
failed node took its own 500 ms to detect; a write stopped at three attempts until a connection timed out; and a request for open volumes
could wait 2 s for a volume that was opening on a node which the gateway had since found stalled. Now a stall probes all open
disks, the limit is six attempts, and a further stall restarts the request.
