# Recovering from a disk that may be an old image

## Problem

Raft assumes that a replica remembers its votes and acknowledgments. A disk restored from an image forgets some, and looks like
any other restart. With plain Raft, 143 of 1,000 schedules of the model check fail: 31 with a lost write, a stale read, diverging
replicas or two leaders, and the rest with a panic or without convergence.

## Options

| Option | Verdict |
|---|---|
| Boot counters that peers remember | Rejected: the peer that decides an election may never have seen the later counter. |
| A new replica ID after every restart | Rejected: a snapshot of every range per restart, and no way back after a power loss of the whole cluster. |
| Withhold votes until caught up | Rejected: the replica still acknowledges a deposed leader, and at 5 replicas a leader can complete a quorum with an acknowledgment that was counted and then forgotten. |
| Two rounds that fence the term and collect log positions | Chosen. It needs no change to etcd Raft. |

Each counterexample is a script in `recovery_test.go`, which must pass with recovery and violate safety without it.

## Extending it beyond fixed membership

**Which replicas may skip it.** A replica created by a split or a snapshot looks new, but the image may predate its first
creation. Recovering always would cost an election per split and per move, and would block every split while one of three nodes is
dead. The first plan was to skip it for a split above the parent's recovered log position. That does not cover a right side that
arrives by snapshot, nor a new learner. Instead, the entry that creates a replica ID records the boot ID that the proposer last saw
from its store. Boot IDs are random, so a match proves that the ID was created during the current boot. A stale boot ID only costs
a recovery.

**Which voters to ask.** Those of the newest descriptor that anyone reports, in both halves if it is joint. A change of voters
restarts at round 1. A reporter waits until it has applied every membership change that it knows to be committed, or it could report
a configuration two steps old. Tombstones keep their last descriptor, so a replica whose peers have all been replaced still finds
the range.

**Absent replicas answer.** Otherwise a restart beside a follower that has not applied a split blocks the right side. The store
persists the term as a floor for the future replica.

**A replica that the image lacks altogether.** The leader still counts its old acknowledgments and would never send a snapshot.
After two "missing" notices from a follower that has acknowledged entries, the leader starts a new term.

**No vote is written.** Rather than storing a vote for itself in the fence term, the replica drops vote requests up to that term.
The next boot recovers again, so nothing needs to be durable.

## Checking

The model check runs the real store, with Pebble on a memory file system, at about 10 schedules per second and core. A model of
its own would be far faster, but would not test this code. One run of 10,000 schedules at 3 and 5 replicas had no failure, with
107,401 writes, 21,362 snapshots, 6,619 splits and 18,701 added replicas. Only one node is ever restored, and 31 safety violations
per 1,000 schedules without recovery show that rare interleavings get few trials. The scripts cover the known ones.

## Cost

A store with 3,000 replicas had recovered them all 2.3 s after its start. Every one of its ranges has an election. At 3 replicas a
restart beside a dead peer blocks the range until the operator confirms the disk.
