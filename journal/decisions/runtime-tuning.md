# The Go runtime under the main job

## Problem

With seven nodes on 8 cores, the monitor thread, the scheduler, allocation and page faults took 14 to 20% of all samples. Figures are shares of a 4 s
`perf` profile of those cores, on a virtual machine that ran other work. One binary gave 201 to 244 µs per part there, so single rates decide nothing.

## Timer slack for the monitor thread

Whenever that thread takes a processor from a thread that waits for a disk, it returns to polling every 20 µs. A node that syncs all the time keeps it there.

| Option | Result | Kept |
|---|---|---|
| None | Monitor 4.0%, scheduler 4.4% | |
| Release the processor before each disk call (an earlier prototype) | Monitor 5.7 to 2.3%, but scheduler 6.3 to 9.0% | No |
| Set the slack, execute the program again, and reset 64 threads (an earlier prototype) | Monitor 0.4%. It had to guess the role from the arguments, and never repaired a thread created later. | No |
| Write the thread's `timerslack_ns` | Not built: it needs CAP_SYS_NICE | No |
| `AllThreadsSyscall` sets 0.5 ms, and every thread that runs goroutines resets its own | Monitor 0.4 to 0.8%, scheduler 2.9 to 4.5% | Yes |

The first version reset only the idle threads. The thread that waits in the network poller is not among them, and a thread that the monitor creates inherits
its slack; hence the timer before the reset, and the check every second. Under load, 4 to 6 of about 38 threads per node still had the slack, and only
the monitor among them had used more than one tick of CPU. The cost: a thread in a disk call keeps its processor for up to 1 ms. Hard disks were not measured.

## Collection percentage

Page faults took 0.3 to 7.5% in the first seconds of a run. We assume that the high figures are pages that the hypervisor had to map first.
A trace of 25 s showed why so much memory was new: with a percentage of 400, a metadata node with 190 MB of live data grew to 940 MB, and collected three
times at about 25 ms of CPU each. Its heap is mostly memtables and cache, which have no pointers. Storage nodes had 75 MB live, and reached 470.

A lower fixed percentage would make a small heap collect several times a second, and a ballast would let every idle node grow. So the percentage follows the
live heap: 192 MiB of garbage, between 100 and 400%.

| One pair of 15 s | Peak memory, MiB: metadata; storage | µs per part: metadata (system time); storage |
|---|---|---|
| 400% | 780; 450 | 47 (14); 88 |
| By live heap | 445; 325 | 44 (9); 88 |

Marking and sweeping rose from 0.8 to 1.3%. The memory is the established gain; the CPU is inside the noise.

## New large buffers

When 128 uploads of 8 MiB began on new nodes, another customer's listings had a p99 of 177 to 336 ms. Hundreds of goroutines touched new huge pages at once,
and a goroutine in a page fault keeps its processor. Touching 448 MiB at startup gave 19 to 24 ms in a prototype, but every idle node would hold that memory.
Now a node allocates one large buffer at a time, and maps it with `MADV_POPULATE_WRITE`, a system call during which the processor is handed on.

The worse p99 of two bursts was 72, 71 and 33 ms in three runs. One run of the same build without this gave 116 ms.

## Measured and left

| Setting | Result | Decision |
|---|---|---|
| Huge pages for the heap | 201 µs per part, and 241 without, in one pair: the sign of the two pairs in `main-job.md` | Kept. Padding now stops the runtime from sometimes clearing the whole reservation at startup. |
| Descriptor table grown at startup | Opening 3,000 descriptors in a process with threads stalls four times for 21 to 35 ms: 108 to 124 ms in all, against 2 to 3 | Kept |
| Cores per node in `dev` | 2: 24% idle. 4: 9 to 18% idle. 8: 8 to 12% idle, and 164 against 156 µs per part in a pair. | 4 |
| Socket calls hidden from the scheduler (`wake-ups.md`) | With the slack, three pairs with 2 clients gave 750 to 860 µs per GET, and 800 to 850 with ordinary calls. Those cost 0.3% in the main job. | Removed |

The remaining 9% of idle time is spread evenly: in 95% of all 5 ms intervals it is under 20%. So it is no stall of the disk, and its cause was not found.
