# Scheduling thousands of Raft groups over one log

## Problem

The target is 100,000 commands per second on 3 stores, with anything from 10 to 1,000 active ranges, and 3,000 idle replicas
under 0.25 core. An fsync costs 0.5 ms or more, and etcd Raft allocates for every field of every message.

## Choice

- A worker pool takes replicas from one queue. A worker steps messages, sends, hands entries to the log writer and applies.
- One log writer commits the entries of all ranges in one synced Pebble batch. With `AsyncStorageWrites`, appends to followers
  leave before the leader's own fsync, and reads and apply never wait for it.
- All queued commands of a range share an entry, with at most 2 entries in flight.
- The log shares Pebble's WAL with the applied state. That orders entries, apply and truncation for free, and makes splits and
  snapshots atomic. Only the type `logStore` accesses it; a log in its own files has not been built or measured.
- Truncation uses point deletes, because every range tombstone in the memtable slows every new iterator.
- A commit index alone is neither written nor sent. An entry costs 4 messages instead of 8, and followers apply with the next
  append or within 300 ms. Splits and membership changes are still announced at once.
- Followers are never ticked. Elections follow from store liveness, which also makes them reproducible: Raft's own timeouts
  use an unseeded generator.

## Measurements

`BenchmarkPropose`: 3 stores in one process on 8 threads, loopback TLS, real fsyncs, 3,000 commands of 150 bytes in flight, each
one read and two writes. The machine had a load average of 70 to 100 on 32 cores, so only large differences mean anything.
Cells are CPU µs per command over all three stores in two alternating runs, then allocations per command.

| Variant | 10 ranges | 1,000 ranges |
|---|---|---|
| As committed | 48, 53 (31) | 123, 132 (92) |
| Commit index announced | 55, 44 (32) | 141, 118 (102) |
| 1 entry in flight | 50, 51 (32) | 135, 137 (104) |
| 64 entries in flight | 48, 50 (32) | 127, 114 (92) |
| 16 MiB memtables instead of 64 | 47, 40 (32) | 129, 107 (92) |

As committed, that was 94,000 and 132,000 commands per second at 10 ranges, and 42,000 and 49,000 at 1,000.

Wrong guess: that Raft and the log would dominate. At 1,000 ranges, apply takes 42% of the CPU, mostly searching Pebble's
memtable; the log writer takes 9% and Raft's `Step` and `Ready` 10%. So a separate log can gain about a tenth directly, plus
what a smaller memtable search gives. The limit on entries in flight made no measurable difference, because a busy worker pool
batches by itself. Smaller memtables look cheaper, but this benchmark is too short to show their extra compactions.

`BenchmarkManyReplicas`, 3,000 replicas per store, one run at a load average of 250: 0.015 core per idle store, 1.4 s until every
range of a stopped store had a new leader, and 2.3 s from a restart until every replica had recovered and knew its leader.

## Failure: silence on a stalled disk

At first a store sent nothing while a log write had taken over 600 ms, so that its ranges would fail over. Stores that share a
disk stall together, and then each sees no majority and refuses everything, reads included. A run on an overloaded machine showed
a write gap of 7.9 s with many redirects; this rule was the suspect, though the run did not prove it. Now heartbeats announce the
stall after 1 s, and followers elect only if a majority has working disks.

## Failure: reads multiplied the probes of a lagging follower

Under 400 manifest writers, the fault test saw a follower catch up for 30 to 50 s after a leader change, and the leader reach
3.5 GB. While Raft probes a follower's log, it sends a full append after every heartbeat response, and every round of reads
causes one. Thousands of 1 MiB copies were read from disk and queued ahead of the acknowledgment. Now the leader steps one such
response per tick and holds the latest other one. In the regression test, 100 reads cause at most 1 append instead of 100. The
model check missed it, because it checks convergence and not cost.
