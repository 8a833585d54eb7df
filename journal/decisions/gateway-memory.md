# Memory for bodies in the gateway

[Streaming](streaming.md) has replaced the reservations that last for a whole transfer.

## Problem

3,000 agents with 8 MiB parts offer 24 GiB at once. A gateway must hold a fixed amount, must not deadlock, and must keep
serving 4 KiB parts, manifests and restores while large uploads queue.

## Options

The first three were rejected by reasoning, not built.

| Option | Result |
|---|---|
| One FIFO semaphore | A 4 KiB part or a restore waits behind every queued 8 MiB upload. |
| One semaphore, small requests first | Stalled large uploads still hold all of it, and large ones can starve. |
| Wait for memory before every chunk | A 5 GiB upload queues 640 times, and a timeout discards all that it has stored. |
| **Four pools; wait once, grow only opportunistically** | Chosen. |

The pools are small writes (1/16), large writes (9/16), small reads (1/16) and large reads (5/16); small is up to 128 KiB. A
request waits at most 24 s for its first reservation and keeps it, so it can always make progress. It takes more, for
pipelining, only without waiting. A copy reserves its read before its write, so waits form no cycle. The cost is that an idle
pool lends nothing to a busy one.

## A wrong guess

The first version gave a read one chunk (8 MiB) and let it read ahead up to 32 MiB whenever nobody was waiting. But a read
runs at its client's pace for hours, and a stalled one returns nothing. With a 256 MiB budget, three stalled restores would
hold the whole pool, and at most ten could run at all. A test reproduced it: the second
read got SlowDown. Reads now fetch 1 MiB at a time, hold 1 MiB, and grow (to 16 MiB) only while half of the pool stays free:
40 to 80 concurrent restores at that budget. The effect on GET throughput was not measured on a quiet machine.

## Cost per part

`BenchmarkUploadPart`, with storage and metadata that answer at once, on a heavily loaded AMD EPYC machine:

| Part | Time | Of which MD5 | Allocations |
|---|---|---|---|
| 4 KiB | 11.6 to 12.4 µs | 7.2 µs | 10, 1 KiB |
| 8 MiB | 15.0 to 15.3 ms | 13.8 ms | 12 |

MD5 is the only large term; see [large objects](large-objects.md). Above 128 KiB, hashing runs beside the chunk write, so a body with a wrong digest has stored
chunks, which the sweeper reclaims.

## Not covered by the budget

Parity shards, and shards of write attempts that the volume client has abandoned. With 600 agents and 8 MiB parts on eight
storage nodes that shared one saturated disk, each node reached 1.3 to 1.4 GB with a 256 MiB budget. The cause and its fix are in
[group commit](group-commit.md#overload).
