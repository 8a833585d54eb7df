# Splits, snapshots and leader moves

## Problem

Ranges must split and move under load without a wrong answer or a long pause. Production stores have had bugs in each
of these steps, so the design started from their fixes. All code is new.

## Taken from production stores

| From | Idea | Here |
|---|---|---|
| CockroachDB | A split is one log entry and one batch; no data moves | Same. It writes no Raft state for the right side, so it cannot overwrite a vote. |
| CockroachDB | Increasing replica IDs, tombstones, learners, overlapping snapshots refused | Same. The refusal comes before any record is sent, so a slow split costs no snapshot. |
| CockroachDB | Load splits from sampled keys, rejecting unbalanced candidates | The candidate must stay balanced on later samples, which also rejects ascending keys. That took 3 s at first, and now 200 ms (`main-job.md`). |
| CockroachDB | Store-level liveness instead of per-range heartbeats | Without leases: it only triggers elections. |
| CockroachDB, TiKV | Joint consensus | The old voter becomes a learner first, so it can still vote for a replica that has not heard that the joint phase ended. |
| TiKV | Check ownership again when a read executes | A read whose key has moved is confirmed again by the right side. |
| TiKV | Ask the target before a leadership transfer | It reports its applied index, and postpones its campaign until it has applied everything. |
| TiKV | The right side campaigns explicitly | At once on the left side's leader, and after a staggered delay elsewhere. |

## Done differently

**No uninitialized replicas.** Both stores create an empty Raft group for a message to an unknown range, and merging that
group's state into a split is where votes were lost. Here the store answers "missing" itself and keeps the message for up to
500 ms. The only thing it persists for an absent replica is a term floor, under its own key.

That has a consequence: an absent replica never votes. If two of three stores have the right side and one dies, the
survivor cannot be elected, and only a leader sends Raft snapshots. So snapshots bypass Raft. They hold committed state, so
any replica may send one, and a candidate does. The recipient takes the sender's term; otherwise it could acknowledge the
snapshot's index to an older leader that has a different entry there.

**Sizes are estimated, then measured.** Exact sizes need a read before every overwrite and delete. Instead, bytes written are
summed, and a scan corrects the sum when it passes the limit. Splitting at 3/4 of the limit bounds scans to one per quarter of
the limit written. A range without a split key is scanned again when it has doubled: at most 6 scans in the test where one key
grows to 32 times the limit. The cost is that small keys beside a huge one also wait for that doubling.

**A change outlives its leader.** When the leader is the replica to remove, it transfers leadership inside the joint
configuration and forwards the request. A leader that removes itself would leave the range to an election timeout.

## Failures

- A right side that was already too large was scanned as soon as it had a leader. The proposal was refused, because the
  leader had not yet applied an entry of its term, and the scan was repeated 300 ms later. The scan now waits for that entry.
- While waiting for a learner, every poll of a change sent it a heartbeat. The model check polls after each delivery, and in 2
  of 8,000 schedules that became an endless exchange with a store that lacked the replica. One heartbeat now follows the snapshot.
- Stores that shut down together each waited 2 s for another to take their leaderships. Heartbeats now announce a shutdown.

## Result

With 1 MiB ranges and 200 backup agents on a 7-node cluster, one metadata node was killed, one paused for 4 s and one wiped,
within 25 s. There was no wrong answer and no failed request, and the wiped node had all 50 replicas back about 2 s after its start.
