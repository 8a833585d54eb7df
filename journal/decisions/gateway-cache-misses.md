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

## What the bug fixes cost

2c684eed against b5cc108c, in one pair with equal rates: 159.1 and 157.8 µs in the storage nodes, and 88.3 and 88.5 in the metadata nodes. The second authorization costs a quick write one reading of the clock (0.04%),
the probe two uncontended locks (0.15%), and all checks of headers together 0.4%. So nothing was changed there.

## MD5 without AVX-512

Profiles of two storage nodes among 60 machines had 4 to 5% in `crypto/md5`: their CPUs lack AVX-512, and `md5lanes` then did nothing. Its routine for two streams needs only BMI1, and now runs there too.
With `GODEBUG=cpu.avx512f=off`, one core hashes parts of 4 KiB at 1,416 and 1,435 MB/s instead of 760 and 768, and chunks of 8 MiB at 1,474 to 1,547 instead of 747 to 759.
2 GiB of 8 MiB parts took 13.4, 15.9 and 12.4 CPU-seconds instead of 15.5, 13.4 and 16.2, on a busy host. Eight lanes of AVX2 could save another 1.5% of a small part, for a third routine in assembly; they were not built.
