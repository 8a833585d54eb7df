# Damage matrix

## Problem

Release 083dc37 passed every fault suite while one flipped bit in a MANIFEST hid locked versions. The suites erased or restored whole
metadata disks, and flipped bits only in member files. A damaged replica that stays a follower, or whose blocks are cached, also answers nothing.

## Options

| Option | Outcome |
|---|---|
| The in-process simulation | Not built. Its file systems have no real inodes or direct I/O, a node whose engine has halted cannot be closed, and a panic ends every cell. |
| The black-box fault suite | Not built. It cannot inject `EIO` without FUSE or device mapper, which need privileges. |
| One prepared cluster image for all cells | Not built. Starting an image restarts all replicas, and beside a quarantined store they rightly wait for an operator. Preparing a cluster takes only 3 s. |
| Nodes as processes of the test binary, on real directories, with a file system wrapper | Chosen. Signals, exits, renames and descriptors are real. Bad sectors are files keyed by inode, so they survive restarts and follow renames. |

One cluster takes a metadata cell and a storage cell, 10 to 20 s and about 7 s of CPU.

## What a cell needs to be able to fail

- **Two orders.** A read finds damage and hides a scrubber that would not. A scrub repairs damage before a read could give a wrong answer.
- **No storage restart before the end of a `scrub` cell**, because the inventory comparison would do the scrubber's work.
- **The right file.** A MANIFEST loses data only if its last record is a flush, so a cell repeats writes and restarts until its structure exists, and
  fails if it never does. Two live WAL files need a blocked flush and 64 MiB of log; DeleteObjects with 1,000 keys of 1,000 bytes writes that in 4 s.
- **A rebuild from the damaged node.** Without it, the damaged deletion record passed on 083dc37: it blocks only a later repair.
- **Evidence instead of sleeps**: saved scrub positions, the removal of the damaged table, swept volumes, and heartbeats newer than the wait.

## Findings beyond the known faults

- A table that gets the content of another valid table let a consumed ETag win. Pebble's block checksums depend on neither file nor offset, and small
  tables often have equal block sizes. The substitute is now always the file of the closest size.
- A damaged table of log entries made Raft panic.
- An unreadable sector in `OPTIONS` failed every start.
- After the first fixes, one flipped bit in the first record of a WAL failed every start: Pebble wraps that error, and its own predicate does not unwrap.
- One disk with the identity file of another kept the whole storage node from starting.

## Not covered

Power loss (SIGKILL keeps the page cache; the simulation has power loss, without damage), failed writes, unreadable directories and inodes, two damaged
files on one node, and ranges of 5 replicas.
