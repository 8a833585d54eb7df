# Confirming reads outside Raft

## Problem

Listings and restores have a gate of 100 ms under full write load, and that gate decides how many agents may run. In the main job on 8 cores a read
waited 5.6 ms on average between its arrival at the leader and its iterator. A ReadIndex round waits in six places:

1. For a worker and the mutex of the leader's replica, behind up to 64 KiB of apply.
2. In the outbox and the connection that also carry the appends.
3. For a worker and the mutex of the follower's replica, behind its apply.
4. In the follower's outbox and connection, behind the appends of the ranges that it leads.
5. For the leader's worker and mutex again.
6. For the apply of everything that was committed when the round began.

It never waited for a sync: Raft answers a heartbeat without one.

## Options

| Option | Verdict |
|---|---|
| Leases | Reads must depend on no clock. |
| A second outbox and connection for heartbeats | Removes 2 and 4 only. Not built. |
| Apply on other goroutines than Raft | Removes most of 1, 3 and 5, but splits, snapshots and repair all rely on the one mutex. Not built. |
| **Term probes** | Removes all six. |

A heartbeat proves one thing to a read: a quorum had not entered a later term after the read arrived. A follower can state its term from its published
status, on the connection's reader. And the commit index is more than a read needs: only the leader answers commands, and only after it has applied them.

## What had to be excluded

- **An unapplied split.** A follower can apply it first, lead the right side and acknowledge writes, while the left side keeps its term. ReadIndex covers
  that by its index. A leader therefore probes only while its log has no unapplied control entry, and publishes that before it sends one.
- **A status that lags.** It used to be published at the end of a wakeup, by when a vote may have left. A new term is now published before any message.
- **A restored disk.** Its stored term can be that of a deposed leader. A replica confirms only if it has recovered and knows a leader in that term.
- **Replayed answers.** Each probe has a number, which starts at the boot ID.

Every refusal, and 300 ms of silence, hands the reads to ReadIndex, which stays for cluster version 2 anyway. So the probes need no retransmission, and
deposing a leader remains Raft's job. The model check switches each node between both paths at random.

## Results

The machine was shared.

| Measure | ReadIndex | Probes |
|---|---|---|
| Mean wait of a read in the main job, ms | 5.6 (one run) | 1.4, 2.0, 2.3 |
| A lone read on 3 idle stores, µs (`BenchmarkLoneRequest`, 8 runs) | 146 to 205 | 118 to 155 |

The probes cost 0.7% of the 8 cores in the main job, nearly all of it four socket writes per read, which heartbeats had shared with appends. Probing only as many
followers as the quorum needs would halve that, but the spare follower is what hides a slow one. Their effect on separate machines is not measured here.

## The query of a 4 KiB GET

It is 18% of the 8 cores, and the confirmation 3%. Of those 18 points, 13 are three point lookups (bucket, head, version), each of which searched every
memtable of a store that had just started. Nothing was changed:

- A cache of bucket records would save 2.3 points, which no run here could show, and needs exact invalidation across splits and snapshots.
- `Get` stops at the first memtable with the key, but three of them need a Pebble snapshot, which an excision ignores.
- One seek to the newest version, without the head, cannot use the Bloom filters.
