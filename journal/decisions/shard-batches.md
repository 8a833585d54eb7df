# Batches of small shards, from the gateway to the disk

## Problem

Once gateways sent small chunks in batches, the storage nodes still took them apart. Each copy of each chunk had its header
decoded and encoded again, a lock, a callback, a CRC, a sort and two B-tree searches. Without RPC and TLS this
path took 8.3% of the samples of the main job on 8 cores (16 µs per part), a third of it in system calls. The aim was 5%.

All figures are from `rangestore dev` with 3,000 agents for 10 s, on a virtual machine with ext4 without a journal. Other jobs
shared its disk, and identical runs differ by 10% or more, so the shares of the profile say more than the rates. The rest of
the server changed between the rows.

## What was kept

| Change | Share before | Share after |
|---|---|---|
| The gateway encodes IDs, descriptors and checksums once. A member queues a batch under one lock, with one callback. | Handler: 2.0%; gateway: under 0.1% | 1.3%; 0.3% |
| A hash table replaces the B-tree, with a probe before and after the write | Index and sort: 2.7% | 1.0% |
| One probe: entries are inserted before the write, and hidden until the sync. The probes of 64 shards are prefetched together. | 1.0% | 0.4% |
| **Whole path** | **8.3%, 16 µs** | **6.2%, 10 µs** |

The aim is missed. What remains is 2.8% for about 1,550 writes and syncs per second, 0.8% for the copy into the aligned buffer,
0.3% for the header checksums, and many items of 0.1 to 0.4%. The file format is unchanged.

**Checksums come from the gateway.** A member stores them without verifying. A bit that flips on one node after the transport's
check is now damage in one copy, which a read or a scrub finds; before, it got a valid checksum.

**A batch is queued or refused whole**, so a resend after `SlowDown` writes nothing twice. Before cluster version 3 the volume client
sends one request per chunk, and resends only the refused ones. A batch carries no tenant: its writes were admitted one by one,
and no write queue below the gateway orders by tenant.

**The index is sorted on demand**, for a listing or a footer. `BenchmarkDelta`, a full member of 2 million shards:

| Step | ns per shard |
|---|---|
| Insertion, one lock per shard | 310 |
| One lock per 64 shards | 308 |
| The same after a loop that only loads their slots | 204 |
| Sort of indexes that compares IDs | 495 |
| Sort of integers that hold the IDs' leading bits | 104 |

I had guessed that the lock kept the cache misses from overlapping, but removing it changed nothing. A loop without branches on the loaded
values did. Write IDs arrive nearly in order, which had made the B-tree look cheap, but its nodes left the cache between two batches.

## Bytes

A part of 4 KiB needs 12,288 bytes as three copies. Member files receive 12,720: 48 for cipher tags, about 330 for record
headers, and about 55 for trailers and padding. With 300 agents, batches are a fifth of the size and a part takes 13,100.
The device received 14,200 to 14,600 in the quietest runs, of which the metadata nodes wrote 1,000 to 1,300. The other 300 to 900
are the file system's metadata and other jobs, which I could not separate.

A header is mostly the owner's key and two IDs, which the sweeper needs and which differ within a batch. So no new format was tried.
Only a code with less redundancy than three copies would change the bytes much.

## Fewer syncs: nothing was kept

A write and its sync cost about 130 µs of CPU in the kernel. They are up to four device requests: data, an extent block, the inode and a flush.

| Attempt | Syncs per second | Result |
|---|---|---|
| None | 1,540 to 1,780 | |
| Every member starts at most one batch in 16 ms, under an admission limit that was tighter then | 2,760 to 1,030 | 34,700 to 30,500 parts/s |
| At most one in 12 ms, for groups of 12 or more shards | 820 | 46,900 against 45,600 parts/s, one run each. It would also delay clients that are bound by latency. |
| The interval follows the process's scheduling delay (47416d2) | A fifth fewer | Whole path 5.0%, but see below |
| One commit slot per disk instead of two | 1,060 | 48,000 against 48,800 parts/s, one run each |
| Gateways prefer the local volume with the lowest ID, to keep fewer members active | 1,400 | 42,700 against 48,800 parts/s, one run each |
| Gateway batches of up to 1 MiB and 10 ms, as large as all running ones | 1,340 | 47,600 against 45,600 parts/s, one run each |

The scheduling delay tells the loads apart well: 1.0 to 1.5 ms with 300 agents, and 4 to 11 ms with 3,000. But in five alternating
pairs, spacing batches by it gave 47,300 parts/s (43,500 to 51,800) at 149 µs, against 47,500 (40,800 to 53,400) at 147 µs. The most
that it can save is 1% of the CPU, and with a tenth of the CPU idle the added wait may cost as much. A slow disk makes batches larger by itself.

Six threads that append 128 KiB and sync, in the last two of three passes, took this much CPU per batch:

| Plain | Preallocated beyond the size | Preallocated with the size | `RWF_DSYNC` |
|---|---|---|---|
| 91, 87 µs | 84, 80 | 81, 86 | 85, 95 |

That confirms [direct-io.md](direct-io.md): converting an unwritten extent needs the same metadata write as extending the file.

## Not built

- **Writing from the receive buffer.** Direct I/O would pad every request to a block instead of every group, which adds bytes. The local
  copy shares its buffer with the senders, and its header checksums differ, so it would still be copied. At most 0.5% could be saved.
- **A committer that stays alive.** Starting its goroutine did not show in the profile.

## The shared volume is deleted

Lightly loaded gateways chose the same volume by their wall clocks, which once gave 4 KiB PUT 10% ([wake-ups.md](wake-ups.md)). With batches in
the gateway it gave 16,400 PUT/s (and 7,500 in a disturbed run), against 16,700 and 16,400 without it.

Before and after all kept changes and this deletion, in three alternating pairs on a busy host:

| Workload | Before | After |
|---|---|---|
| 4 KiB PUT/s | 9,600; 13,400; 15,500 | 13,700; 11,700; 17,600 |
| Manifest wins/s | 295; 242; 301 | 322; 183; 309 |

## Reads beside writes

A read of a loaded member takes no lock that is held during a write, a sync, a sort or the growth of the index, and has its own connections
and read slots. It averages 2 ms in the main job, including the device's queue. Two reads can still wait for a batch: one that arrives
while a deletion or a repair write loads its member, and one that finds damage and records it. The gateway asks another copy after 40 ms.
