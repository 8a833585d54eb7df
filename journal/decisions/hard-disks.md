# Hard disks: seeks, replacement and draining

## Problem

Everything had been tuned on flash. At 8 ms per seek, two concurrent inventory pages of 4,096 shards took 72 s, against repair's timeout
of 60 s. A restart loaded every member twice. A failed disk needed a restart of its node, and only a whole node could be emptied.

## Method

`volumefile.ModelFS` charges each operation to one arm: a seek unless it continues the last transfer, requests of 512 KiB, and 2 seeks or
9 operations per sync. **The tables come from this model** (`seek_test.go`), not from a hard disk. It has no kernel read-ahead and no elevator,
so it overstates the former cost of small shards, and it knows nothing of fragmentation.

| Work | Seeks before | After | Change |
|---|---|---|---|
| List 300 shards of 320 KiB, including the load | 305 | 3 | Header table |
| List 4,000 shards of 4 KiB, in an order unrelated to the file's | 3,997 | 5 | Reads in file order, 1 MiB each |
| One page without a table | Up to 4,096 | 129 | The page ends early |
| Load 40 members, half of them rebuilt | 220 | 120 | A footer when a repair ends |
| Compare and reclaim those | 220 | 0 | Waste is judged before a member is unloaded |
| Recover an open member of 230 shards | 234 | 55 | A footer every 1/16 of the member size |
| Scrub 54 shards of 600 KiB | 54, and 1.7 times the bytes | 2 | Reads of whole records, up to 5 MiB |
| Read 4,000 shards of 4 KiB for a rebuild | 2,392 | 18 | Prefetching the surrounding MiB |
| Read a range: member unloaded; loaded | 5; 3 | 5; 3 | None |

A restart with 3,000 members thus costs 9,000 seeks, or 73 s in the background.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the owners of shards are listed | In the index pages; in a separate file; in a record before the pages | A record. Pages keep their fixed entries, old files stay valid, and no second file can be older than the member. Rows are keyed by record offset, which is never reused, so a table can be incomplete but not wrong. |
| Which shards get a row | All; those from 64 KiB | The latter. For 4 KiB shards the rows would take 3% of the file and must be held in memory while it is open. |
| Whether a listing still finds damaged headers | Always; never; in a damaged member | The last. Otherwise a zeroed region would be repaired one client read at a time. |
| A summary of all members per disk | Trust it and verify later; none | None. It would save those 73 s, but the comparison after a restart would then vouch for files that nobody has opened. |
| How a returning disk is compared | A new disk ID; a boot ID per disk | A boot ID. Every rule about old images already names a boot, so none had to change. |
| How to recognize an unmounted disk | Require mount points; compare with the parent's device; remember | Each disk stores how far every directory was below its mount point. The first refuses valid setups, and the second misses subdirectories. |
| Whether a failed disk may return | Never; at once; with a backoff | After a minute, doubling with each failure, and only once its former store has closed: a hung write could otherwise land in a reopened file. |
| Whether a draining disk is a last resort for new members | Yes, like a node; no | No. An operator pulls it when it is reported as drained. |

## Writes against reads

48 writers of 2 MiB shards on 3 members, and 4 cold reads of 64 KiB per second. Each cell has MiB/s written and the slowest read.
The capped model adds the time of a sync to that of the data, which a device with separate limits does not.

| Variant | 300 operations and 100 MiB per second | 8 ms and 200 MiB/s |
|---|---|---|
| Before: two batches of 8 MiB at a time | 70.5, 681 ms | 110.8, 433 ms |
| 12 MiB batches, one write of 4 MiB at a time | 75.7, 318 ms | 113.8, 245 ms |
| **The same, and a write waits up to 50 ms for reads** | 76.0, 89 ms | 122.5, 73 ms |
| With 8 MiB batches | 68.9, 89 ms | 107.4, 73 ms |
| With 16 MiB batches | 79.8, 89 ms | 132.0, 77 ms |

I expected the bandwidth to be the problem. It was the reads: each of their five dependent operations queued behind two batches.
Batches of 16 MiB would bring the age of a batch near the 500 ms at which gateways take a disk for stalled. Pacing applies only while
large writes run below 300 MiB/s, because waiting for reads would cap a flash disk at 80 MiB/s.
On a real virtual disk that 8 nodes and other jobs shared, `BenchmarkWriteChunk` at 4+2 wrote 555, 513 and 464 MB/s with pacing and 664, 468
and 502 MB/s without, at the same CPU time. These runs are too noisy to rule out a small cost.

## Limits

Members of the first release have no header table, and list at one seek per large shard until they are moved or rewritten. An open member
of small shards has no checkpoint, so a crash costs a sequential scan of up to 8 GiB. A node that starts with none of its disks mounted
had no record of its mount points, and formatted the directories; see [unmounted-and-slow-disks.md](unmounted-and-slow-disks.md).
