# Direct I/O for member files

## Problem

The main job writes 3 copies of 100,000 4 KiB chunks per second, 1.27 GB/s with headers, to one virtual
disk whose limit is 1.5 to 1.7 GB/s. Large parts have a budget of 4.7 CPU-seconds per GiB. The first use of
a page-cache page was known to be slow on this machine.

## Options

All runs shared the machine (32 virtual cores, ext4) with other builds and tests.

Eight threads appending and syncing their own files, one run each:

| Batch | Buffered | Direct | Direct, preallocated | Direct, `O_DSYNC` |
|---|---|---|---|---|
| 8 KiB: batches/s, CPU µs per batch | 8,401, 239 | 8,320, 222 | 9,836, 185 | 9,558, 202 |
| 128 KiB: MB/s, CPU µs per batch | 860, 297 | 731, 261 | 517, 350 | 648, 285 |
| 4 MiB: MB/s, CPU µs per batch | 1,158, 19,838 | 1,483, 1,348 | 1,670, 1,321 | 1,723, 1,090 |

`BenchmarkWriteChunk`, built once per variant and run alternately, three times each. CPU time covers
clients, TLS and nodes.

| Variant | 4 KiB, 3 copies: 1,000 chunks/s | CPU µs per chunk | 8 MiB, 4+2: MB/s | CPU ms per chunk |
|---|---|---|---|---|
| **Direct** | 86, 77, 86 | 80, 83, 80 | 994, 932, 832 | 36, 39, 36 |
| Buffered | 95, 95, 88 | 99, 98, 96 | 943, 1,137, 1,082 | 83, 70, 63 |
| Direct, 256 MiB preallocated | 68, 76, 84 | 86, 83, 78 | 586, 872, 869 | 41, 36, 38 |
| Direct, `O_DSYNC` | 84, 75, 93 | 82, 83, 73 | | |

## Choice

Direct writes followed by `fdatasync`, with no preallocation. Buffered writes were about 10% faster while
the disk was the limit, but cost 20% more CPU for small chunks and twice the CPU for large ones, and the
cluster has a tight CPU budget. They would also fill the page cache with backups that nobody reads.
Preallocation and `O_DSYNC` gained nothing beyond the noise. The variants differ from the committed code by
one line in `openOSFile` (two for `O_DSYNC`), so none has a commit of its own.

Client reads use a second, buffered descriptor, so popular chunks are cached. Scans, scrubs and rewrites
read directly.

A payload of 256 KiB or more starts on a block boundary and goes to `pwritev` from the buffer in which it
arrived. That costs up to 1.6% of padding, and saves a copy.

## Failures and wrong guesses

- I expected preallocation to help, because an extending write must also sync the file's size. Converting
  unwritten extents needs a metadata write as well.
- A direct `pwritev` with an empty segment fails with `EINVAL`. The in-memory file system accepted it, and
  only the tests that also run on the real disk found it.
- Not measured: hard disks, and whether files that grow together fragment enough there to need preallocation.

## Large reads

Reading an 8 MiB shard and then verifying it checksums memory that has left the CPU cache. CPU-seconds per GiB,
4 readers, three alternating runs on an overloaded machine:

| Variant | From the page cache | First read |
|---|---|---|
| Read all, then verify | 0.38, 0.47, 0.36 | 3.6, 3.1, 2.8 |
| **Read and verify 1 MiB at a time** | 0.29, 0.23, 0.23 | 2.9, 3.4, 3.2 |

A first read is dominated by filling the page cache. Not tried: reading a large shard directly the first time,
and through the cache only when it is read again.
