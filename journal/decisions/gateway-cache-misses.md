# The storage nodes' CPU time per part: cache misses

## Problem

The main job should cost 106 µs of CPU time per part in all servers. The storage nodes have two thirds of the present cost, and their profile is flat: outside the kernel, no function has over 2.5%.

The machine has no hardware counters, so we sorted the samples of `perf record -e cpu-clock` by *instruction*. Most of the top 90 were a load or a locked instruction at the first access of an object or a stack frame,
each with 0.1 to 0.6% of the samples. 0.1% is about 120 ns, which is one access of memory. A gateway serves 750 connections in turn, so each goroutine resumes twice per part with nothing in the cache:
6 KiB of stack, the connection, its socket and contexts, the call, the write, and the held upload with its delegation. Every one of those misses depended on the one before.

## Method

Two clusters ran at the same time **on the same 4 cores**, on tmpfs, with 1,500 agents each, for 15 s, without the build's profile. The host was busy, and one build cost 102 to 158 µs in different minutes, so only the two cells of a pair compare.
The two clusters also reach different rates, and fixed costs then move the total by up to 10%. The steadier figure is a ratio within one profile: the samples of the connections' goroutines outside the kernel,
divided by those inside the kernel for the response and for writing member files, which no change here touches.

## Changes

Package `prefetch` issues `PREFETCHT0` for a value, a slice or a part of the stack. The lines of one call arrive in parallel. It has no effect on results, and does nothing on other architectures.

| Step | Storage nodes' µs per part, before and after | Of those, user time | Ratio |
|---|---|---|---|
| 1. A read that has waited prefetches its connection and stack during its system call. A write that wakes prefetches its stack and state. A batch's leader prefetches all writes, one level of pointers at a time. The socket is part of the connection's allocation | 143 to 131; 125 to 119 | 87 to 75; 76 to 70 | |
| 2. Also pooled calls, writes and body buffers, parent contexts and staged shard headers. A held upload has its key and part numbers inline, and large structs are cleared in place | 105 to 95; 107 to 108; 108 to 114; 85 to 84 | 61 to 54; 65 to 67; 63 to 64; 49 to 47 | 2.08 to 1.94; 2.06 to 2.03 |
| Both | 110 to 99; 102 to 97 | 67 to 56; 63 to 55 | 2.49 to 2.00; 2.64 to 2.10 |

The prefetches themselves take 1.5% of the samples. Step 2 is at the edge of what the method resolves; its misses have left the list of instructions.

### On 8 cores

Both builds had the profile, which predates the change. They ran at the same time on an otherwise idle 32-vCPU machine, each on 8 cores with 8 more for its driver, and changed cores between runs. The main job ran 25 s on tmpfs.
The vCPUs waited 236 s for the host in the first run, and 3 to 22 s in the others. No run had a wrong answer. The first run with the change missed the listing's gate, with 114 ms; all others held the gates.

| Figure | Before | After |
|---|---|---|
| Parts/s | 20,174; 38,108; 46,716; 47,466; 48,003; 49,919 | 21,182; 39,337; 50,760; 49,691; 52,261; 53,230 |
| **Storage nodes, µs per part** | 246; 150; 125; 126; 125; 122 | 233; 143; 114; 118; 114; 113 |
| Of those, user time | 108; 80; 75; 83; 81; 78 | 97; 74; 66; 75; 71; 71 |
| All nodes | 347; 206; 171; 170; 170; 164 | 329; 197; 156; 162; 154; 154 |
| 4 KiB PUT/s, for 1 s | 14,137; 19,157; 16,364; 16,528; 16,830; 17,696 | 14,665; 18,782; 17,131; 17,112; 17,949; 18,672 |
| 4 KiB GET/s, for 1 s | 26,408; 38,935; 32,080; 33,395; 37,762; 37,222 | 26,546; 38,944; 34,506; 32,784; 36,761; 37,360 |
| 2 GiB of 8 MiB parts, CPU-seconds | 20.9; 17.8; 19.8; 19.3; 18.7; 19.8 | 20.0; 18.1; 18.2; 18.6; 17.0; 18.8 |

**The storage nodes gain 5 to 9% in every pair, and all nodes 4 to 9%.** 4 KiB GET and 8 MiB parts are no worse. 4 KiB HEAD was 1 to 3% slower in three pairs, 10% in one, and faster in two; that was not traced.

## Not kept

| Option | Result on 4 cores | Why not |
|---|---|---|
| Six fewer allocations per part: two times, the sealed owner and record, and the checksum's value and text ("Try six fewer allocations for each part") | User time -4.5, +0.2, -1.9 and -1.5% | About 1% of the total, which is inside the noise, for a new method in three interfaces |
| A timer slack of 2 ms for the monitor thread, which has 3% | 128 against 123 µs; 89 against 91 | No gain, and a thread that waits for a disk would keep its processor longer |
| Credit for 1,024 delegations instead of 64 | 95 against 101 µs; 100 against 99 | Not resolved, and [it costs other customers](fair-shares.md). With 64, 13% of the parts of a 22 s run had a command of their own; we attribute most to the first uploads, but did not trace it |
| Smaller shard headers | Not built | About 100 of the 4,800 bytes that a copy writes, so 0.2% of the time, for a new format |
| An event loop in place of a goroutine for each connection | Not built | It would remove the 4.5% of misses that precede any prefetch, in the runtime's poller, scheduler and channels. It needs every handler as a state machine |

We had expected hand-offs, allocation and the new checks to be the largest costs. Allocation has 5% with its collection, and two fifths of its bytes are the standard library's AES and GCM state for each part's own key.

## Against 74021cf7

The commit "Record the storage nodes' CPU time per part on 8 cores" has these changes and those in the metadata nodes. It alternated with 74021cf7, alone on 8 cores, for 30 s on tmpfs. The first pair is the warm-up of a new machine.
The vCPUs waited under 1 s for the host in the first two pairs, and 72 to 153 s in the others. Every run held the gates, with no wrong answer.

| Figure | 74021cf7 | That commit |
|---|---|---|
| Parts/s | 30,011; 44,978; 42,705; 36,933 | 48,086; 58,066; 49,426; 48,576 |
| **µs per part** | 259; 176; 186; 202 | 163; **136**; 155; 157 |
| Storage nodes | 167; 111; 117; 128 | 120; 102; 114; 116 |
| Metadata nodes | 92; 65; 68; 74 | 43; 34; 41; 41 |

The quiet pair gives 1.30 times, against the target of 1.65. With 34 µs in the metadata nodes, the storage nodes would have to fall from 102 to 72.

## What stands in the way

Shares of the storage nodes' samples after step 1, on 4 cores, where a part cost them about 110 µs:

| Work | Share | Floor |
|---|---|---|
| Sockets, in the kernel | 23%. The client's is 18: 10 for the response, which on loopback includes its delivery, and 3.6 for an ACK once responses take over 40 ms | One read and one write per part, and two remote copies. [The ACK was tried](http-server.md) |
| Member files, in the kernel | 10%, mostly allocating pages of tmpfs | Three copies |
| Scheduler, poller and monitor thread | 10% | |
| AES-GCM with its keys, GMAC, MD5 and CRCs | 8% | Near it |
| The write path: batches, delegation, admission and tokens | 13% | |
| S3, signature and authorization | 12% | A third, by the signature's benchmark with a warm cache |
| HTTP and its socket calls | 8% | |
| Internal calls, without GMAC | 8% | |
| Member files, outside the kernel | 6% | |

**These changes do not reach 106 µs.** The first four rows are half of the time, and little of them is ours to remove. The rest is several hundred functions, none above 1.3%, which all run with cold caches.

## What the bug fixes cost

2c684eed against b5cc108c, in one pair with equal rates: 159.1 and 157.8 µs in the storage nodes, and 88.3 and 88.5 in the metadata nodes. The second authorization costs a quick write one reading of the clock (0.04%),
the probe two uncontended locks (0.15%), and all checks of headers together 0.4%. So nothing was changed there.

## MD5 without AVX-512

Profiles of two storage nodes among 60 machines had 4 to 5% in `crypto/md5`: their CPUs lack AVX-512, and `md5lanes` then did nothing. Its routine for two streams needs only BMI1, and now runs there too.
With `GODEBUG=cpu.avx512f=off`, one core hashes parts of 4 KiB at 1,416 and 1,435 MB/s instead of 760 and 768, and chunks of 8 MiB at 1,474 to 1,547 instead of 747 to 759.
2 GiB of 8 MiB parts took 13.4, 15.9 and 12.4 CPU-seconds instead of 15.5, 13.4 and 16.2, on a busy host. Eight lanes of AVX2 could save another 1.5% of a small part, for a third routine in assembly; they were not built.
