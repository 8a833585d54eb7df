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
