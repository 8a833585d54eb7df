# Real parts from slow agents

## Problem

The benchmark of the main job sends 4 KiB parts at full speed. A real night sends 8 MiB parts at about 1 MB/s per agent, and those cost the storage nodes twice the CPU time per byte of fast ones:
fifty agents exceed the default buffers, so nearly every byte went through a spool file, and their chunks end too far apart to share a pass of multi-lane MD5.

**Method.** `rangestore dev --storage-nodes 8` and `rangestore bench --agents 100 --part-size 8MiB --upload-rate 1.5MB/s --duration 16s` against two gateways, all on 4 cores of a host that other work
saturated. The disk was ext4 on a loop device in memory, so that writes are direct and the device's work is not charged to the nodes. Figures are the storage nodes' user and system time per GiB, and list every run.

| Build | HTTP | HTTPS |
|---|---|---|
| ce83044 | 8.02, 8.29, 7.62, 7.62 | 8.39, 8.98 |
| This change | 4.31, 4.45, 4.76, 4.04 | 5.57, 5.00, 4.64, 4.99 |
| Without the spool's memory | 7.86 | |
| Without hashing on arrival | 5.71 | |
| Without batched wake-ups | 4.47 | |

With 250 agents at 300 KB/s, ce83044 took 8.98, this change 5.00, and without batched wake-ups 5.57. At full speed with 16 agents, ce83044 took 4.53, 4.46 and 4.43, and this change 4.86, 4.96 and 4.42.

**The target was half, and the result is 0.56 over HTTP and 0.58 over HTTPS.**

## Decisions

**Memory for slow bodies is a tier of the spool, not a larger `--buffer-size`.** A default of gigabytes for all pools would let a burst of fast uploads touch that much fresh memory, and the page faults of such bursts
have already cost other tenants their latency. It would also lengthen the backlog behind the limiter. Instead, a body that proves slow keeps its buffer, and only the accounting moves. Nothing takes that memory back,
so the timer that checks its pace ends, and the socket is read straight into the chunk, which removes a copy. When the body ends, it waits for the pool like a spooled one.

At first that memory also enlarged the allocation that obtains huge pages at the start. The runtime now and then clears that allocation, which would have touched gigabytes, so it is only in the memory limit now.
The last run in each column above is without it.

**No body waits for a pass.** The first idea was to hold each block for up to 60 ms until 16 are there. That throttles a client that speeds up, and needs a timer per block.
Now a chunk with 256 KiB of unhashed bytes joins a list, and the receiver that adds the 16th hashes for all. With few bodies, one that has 2 MiB starts a pass with idle lanes. Fast bodies stay out:
a lane runs at 250 MB/s, and their hashing overlaps their write. A body in a spool file is still hashed at its end.

**`SO_RCVLOWAT` of 256 KiB** while at least 384 KiB of a body remain. The gain is inside the noise at 1.5 MB/s, because the load generator then writes 150 KB at a time, and 10% at 300 KB/s.
A network delivers smaller pieces than either. The option hides a trickle from the stall timeout, so a batch that takes 2 s turns it off for that body. For chunked transfer encoding the size comes from `x-amz-decoded-content-length`.

**Direct first reads.** Ten parallel restores of 256 MiB, two runs each:

| Read | Through the page cache | First read direct |
|---|---|---|
| First | 2.06, 2.18 s/GiB at 1,586, 1,542 MiB/s | 1.86, 1.89 at 1,770, 1,793 |
| Second | 1.52, 1.55 | 1.75, 1.81 |
| Third | 1.39, 1.50 | 1.44, 1.58 |

A table of 16,384 tags per disk tells the first read from the second. `RWF_NOWAIT` would need no table, but nothing would ever enter the cache.

At first a tag stood for a whole shard. A download reads a shard of 2 MiB in two steps, so the second counted as repeated, and half of every restore still filled the cache. A later profile showed that.
A tag now has a bit for each 256 KiB. Reading the shards fell from 20 to 11% of a cold restore's CPU time.

## What remains

Shares of a profile over HTTP, which had 4.3 s/GiB:

| Step | Share | What would lower it |
|---|---|---|
| Internal sockets | 20% | Nothing but zero-copy sends; 1.75 bytes travel per byte |
| Scheduler, monitor thread, heartbeats | 17% | It is the idle cost of 8 nodes on 150 MB/s, and shrinks with the load |
| GMAC at both ends | 14% | VAES and VPCLMULQDQ. The standard library uses 128-bit instructions, and we did not write our own cipher |
| AES-GCM | 10% | The same |
| Client socket | 7% | |
| MD5 | 5% | It was 15% |
| Reed-Solomon | 4% | |

HTTPS adds its decryption (6%), and a copy out of the record buffer that `crypto/tls` does not let us skip. The CRC32 of the SDKs is a separate pass over cold bytes (2.5%); computing it on arrival would gain less than the noise.

## Open

Beside unthrottled uploads of 8 MiB parts on 8 contended cores, another tenant's listing p99 was 43 ms and then 114 ms, against a limit of 100, and the nodes' memory grew by 1,143 and 279 MiB.
That is one run, without a control. On saturated cores a fast body can look slow, and then takes fresh memory of the spool. Next: compare with `--spool-memory 0`, and count a body as slow only if its socket has no unread bytes.
