# Why the main job slows down during a run

## Problem

With the headers of SDKs the main job ran at 1.45 times ce83044 over 10 s, but at 1.34 over 30 s on tmpfs, and the driver's counts per second fell by a third to a half. A real cluster is always old.

## Two causes

**Most of the visible fall was not a fall.** The driver counts completed *images* per second, and their sizes have a Pareto distribution. All agents begin together, the short images end first, and more and more
agents are inside a long one. In a run of 58 s the images fell from 2,010 to about 1,000 a second within 8 s. Loopback bytes, which follow the parts, were the same in seconds 0 to 3, 18 to 21 and 24 to 27.

**The rest is Pebble.** Profiles of 5 s from that run, on 8 cores with parts of 1 KiB:

| Seconds | Flushes and compactions, share of all CPU time | Compactions alone |
|---|---|---|
| 3 to 8 | 8.0% | 4.8% |
| 25 to 30 | 12.5%, and 1.8% for writing the tables | 8.2% |
| 50 to 55, on a busy host | 17.8% | 16.7% |

No other function gained a point. Reads of the deeper tree, longer listings, the heap and the archive, which we had suspected, did not.

A part puts about 530 bytes into each replica's memtable. Of the 28 MB that a flush writes, the Raft log and the part log have half, token packs 30%, parts 18%, and all else 3%.
Pebble counts each sublevel twice, so `L0CompactionThreshold` 4 compacted after every second flush, rewrote the base level, and took along log entries that were deleted seconds later.

## A method that resolves 2%

Consecutive runs of one binary differ by 25%, which had hidden every smaller gain. So three clusters ran **at the same time** on tmpfs, each on 8 cores of an otherwise idle host, and changed cores between runs.
One was always the unchanged build. The host's noise then reaches all three. They share its memory and caches, so each takes about 200 µs per part instead of 160.

Cells are the change in CPU µs per part against the unchanged build, in every run. The first run of each series had a noisy host.

| Variant | Run | All nodes | Metadata nodes, of about 80 | Verdict |
|---|---|---|---|---|
| **Archive logs reuse the compressed frames of tails** | 30 s | +2.6; -10.4; -5.9 | +0.1; -4.4; -6.1 | Kept |
| **`L0CompactionThreshold` 8** | 20 s | -7.4; -2.3; -1.5 | -4.1; -3.5; -4.3 | Kept |
| | 30 s | -3.8; -7.5; -7.5 | -3.4; -6.5; -5.4 | |
| 12 | 30 s | +4.4; -3.4; -4.4 | +1.6; -5.6; -6.0 | No better |
| 20 | 30 s | -4.3; -8.9; -4.9 | -5.2; -8.6; -6.5 | Ten sublevels for every read |
| 12, and no compression in L0 | 30 s | -0.6; -11.8; -10.7 | -3.8; -10.7; -9.6 | 2% more, but flushes write over twice the bytes, and disks limit this job |
| No compression above the lowest level | 20 s | 0.0; +2.2; +0.4 | -0.9; -0.8; -1.7 | No gain |
| Memtables of 128 MiB | 20 s | 0.0; -4.7; -5.2 | +0.6; -4.6; -4.3 | Up to 256 MiB more memory |
| Values from 512 bytes in blob files | 30 s | -3.9; -7.5; -7.3 | -4.0; -8.1; -8.1 | A new kind of file for every check of damage, and a format that the previous release cannot open |
| Larger batches in the gateway (`batchDivisor` 1) | 30 s | -5.2; +5.0; -4.2 | -0.1; +2.2; 0.0 | No gain |
| Code and constants in huge pages, by `MADV_COLLAPSE` | 20 s | +3.1; -0.1; +2.9; +5.5; +7.4; +6.4 | | A loss. Whether that kernel granted them was not checked |
| The same in anonymous memory, by `mremap` | 20 s | -9.7; +3.1; +11.2 | | No gain |
| `SCHED_BATCH`, so that a waking thread preempts none | 20 s | -9.9; -9.4; -12.0 | -4.0; -2.6; -6.1 | It helps only where nodes share cores, so it would flatter this measurement |

We expected much from huge pages for the code: tiny functions have large shares of the profile, and a signature takes three times as long as in its benchmark. It is not the instruction TLB.

**What the higher threshold costs.** One replica loaded 5 million versions and then answered `scaletest check`, beside one with the former value on the same cores. The load took 189 CPU-seconds against 190, and the reads
40 against 41. L0 had 3 to 13 sublevels against 2 to 9. The 35 sublevels of [part-log.md](part-log.md) did not appear; that test had no flow control.

Frames are matched by a hash of their input and not by position, so no rule about eras or splits can make a log wrong. Frames under 32 KiB are not reused, because small inputs compress better together.

## Smaller cuts

Each is a share of one profile, too small to show in a rate.

| Change | Share that it removes |
|---|---|
| A heartbeat reads its counters instead of gathering all S3 metrics | 1.6% with slow agents, and 7% of idle nodes |
| The filter of [record-filters.md](record-filters.md) also covers uploads | 5.8% of 4 KiB DELETEs, in a busy range |
| Audit records do not walk the stack | About 1% of DELETEs and of lock extensions |

**A node sometimes touched 1.1 GiB at its start.** The allocation that obtains huge pages is cleared if it begins in pages that were used before. Padding had only made that rare. A `strings.Builder` is never cleared.

## The listing's p99

Timers in the gateway and the leader, in two runs on 4 busy cores: 5 to 6% of the scans wait for a commit, because a completion under their prefix is in the log
([listing-overtook-a-stamped-write.md](../bugs/listing-overtook-a-stamped-write.md)). Their median wait was 35 and 23 ms, against 5 and 3 for the others. So the p99 of listings is about the latency of a commit under load, and
cannot be lower while a listing must show what was stamped before it.

A page also took one round trip for each of its first two ranges before it scanned 4 and then 16 at once. Now it scans 8 after the first, so 3 to 8 ranges take two round trips instead of three or four.
A full page that begins within 500 keys of the end of a range then wastes seven scans; that is one page in 1,000 at half a million keys per range. The effect on the p99 was not measured alone.
