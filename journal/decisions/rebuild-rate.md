# Rebuilding at the speed of the disks

**Problem.** A lost node of 36 disks of 24 TB must be rebuilt by the other 59, so each needs 600 MB/s to finish in 7 hours. A node held 64 MiB for all its repairs, charged by
chunk size: 8 chunks at a time, whatever the number of disks, in order of arrival.

**Method.** `BenchmarkRebuild`, on modeled disks. A first idea was one idle disk per source member, which measures only the target's limits. But when a node is lost, every disk is a
source for k members and the target of one. So the benchmark has only 36 k / (k + 1) source disks. That showed two limits on the source side, which no buffer would have removed.

**Roofline.** At 4+3, 600 MB/s are 67 MB/s of reads and 17 MB/s of writes on every disk. A disk delivers 113 MB/s in reads of 2 MiB, 50 MB/s in the 512 KiB of 16+4, and 140 MB/s in reads
of 4 MiB. A link of 25 Gbit/s allows 780 MB/s at 4+3, and 195 MB/s at 16+4.

## Each change by itself

MB/s written by the target. The 4-core runs are single ones on a shared machine, and from the third row on their CPU is the limit.

| Change, cumulative | Cores | 4+3 idle | With clients | 16+4 idle | With clients |
|---|---|---|---|---|---|
| Before | 4 | 98 | 80 | 32 | 27 |
| 320 MiB a node and 48 MiB a disk, charged by the bytes held | 4 | 430 | 302 | 51 | 50 |
| The same sources for all chunks, read in units of 4 MiB | 4 | 605 | 531 | 159 | 119 |
| The same | 32 | 823; 930; 931 | 451; 523; 492 | 270; 253; 246 | 117; 116; 118 |
| Repair is paced only while a client request is in progress | 32 | 772; 1,002 | 783; 717 | 261; 255 | 246; 236 |

With 20 target disks on 4 cores, 2 read slots for repair in place of 4 cut the clients' p99 at 16+4 from 123 to 135 ms to 63 to 69 ms for reads, and from 211 to 240 ms to 127 to 137 ms for writes.
The rate did not fall: on 32 cores it is then 768, 715 and 805 MB/s at 4+3 beside clients, and 203, 227 and 218 at 16+4.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How an urgent volume preempts | Cancel the running task; one task per disk; order the buffers | The last. A canceled task lists its members again, and one task per disk would serialize the syncs and record updates of small members |
| How a task keeps its turn | One waiter per task; several | Several. With one, a synced batch frees many buffers at once, and the other tasks get all but the first |
| Which disk gets the node's buffer | The oldest task; the disk that holds least | The latter. The oldest seven would fill their disks' limits, and leave 29 disks idle |
| A fixed share per disk | 9 MiB each | No. After the loss of one disk a node has few tasks, and one chunk at a time cannot cover the latency |
| Sources of a chunk | Rotate by chunk, as client reads do; by volume | By volume. Read-ahead would otherwise load the third of each member that the rotation skips |
| Repair beside clients | A higher fixed rate; pace only during requests | The latter. 96 MiB/s would take all of a slower disk. A saturated disk still gives repair 48 MiB/s |
| Memory of inventories | A semaphore for listings; pages that shrink with the task count | The latter never blocks an urgent task. It needed a listing whose cost is proportional to its page: each page used to read and verify the whole header table |
| Partial sums for wide codes, so that the target receives one byte per byte | Not built | After a node's loss every node is a target and a source, so each link would still carry k bytes per byte |

**Wrong guess.** I took the buffer for the only limit. At 16+4 it gained a factor of 1.6; the seeks of the sources were the rest.

**Not measured.** Real hard disks, and members whose file order differs much from their ID order, as with slow uploads. Read-ahead then relies on the page cache to hold a unit until its other shards are requested.

## Larger members, and padding

A member is full at 64 GiB, or at 8 GiB once it has 32,768 shards. Bytes alone would give a member of 16+4 131,072 shards, whose header table exceeds one record and would be rewritten at each of 128 checkpoints.
With the count, a volume holds 256 GiB of whole chunks at any width, and members of small shards keep their former size and recovery time.

The padding of small batches exceeded the 5% of waste at which a member is rewritten, so each such member was written twice. A stored total would have changed the footer. The index already
marks the last shard of each batch, so the padding is summed from it, and only when the simple test has found waste. A file that is mostly padding is still rewritten, because that copies little.

Counting padding as needed for good ("Count the padding of batches as used space") failed `TestUploads`: parts of 8 KiB, one per batch, kept 1.5 times their size, and the manual promises 1.1.
So the rewrite now only waits until clients have not written to the disk for 5 s. A backup window pays nothing, and the space returns by day.
