# Noticing a rolled-back metadata tier

## Problem

With every metadata disk restored from a copy, the cluster reported itself healthy, issued a version ID twice, and swept the bytes of a newer
locked version. Restart recovery compares replicas with each other, so it cannot see this. The evidence has to live on the storage nodes.

## What is compared

| Option | Verdict |
|---|---|
| Raft index and term | Elections raise them, so a restored range overtakes its witnesses by restarting a few times. The right side of a split starts at index 1. |
| The cluster uptime only | Misses a rollback of some ranges. |
| Write IDs and owners in shard headers | Free, and written before every acknowledgment. But a shard shows that a write began, not that it committed: each power loss would be an alarm. They decide only what is quarantined. |
| A count of commands, splits and moves that both sides of a split inherit | Chosen. It is monotonic per key, and stands still while the range is suspended. |

A count alone fails when the restored range has served before its witness returns, as with a copy from before the storage nodes joined. Random
era IDs tell the two continuations apart. `History.epoch` lets a rebuilt range supersede all marks; nothing raises it yet.

## When it is compared

Asking the witnesses at every election would make failover depend on storage nodes. Asking once per boot misses a lagging replica that kept
running. Instead the history records the boots that have acknowledged it, and only a leader without a majority of those asks. This costs one
log entry per range and restart, and a new leader holds commands until its first entry is applied.

Sending every mark to a majority of 1,000 nodes is all-to-all. Seven nodes get marks promptly and 24 more every 10 s, so up to 31 storage
nodes any majority has marks that are at most 10 s old. Beyond that, a restart with most of the 31 down resumes on a majority of all nodes, and
notices a rollback only when one of them returns.

## The lag

An acknowledgment that waits for a witness would close it, at a round trip and a hard disk's sync per write. Without that, a copy from the
last instants before a power loss cannot be told from the power loss. So every new era skips IDs and quarantines unreferenced chunks. The price
is that the orphans of interrupted writes stay after a restart of a majority. A lost completion or lock extension is not covered: the upload is
open again, and a lifecycle rule may abort it.

The mark leaves as the batch is applied, through a token bucket with a burst of 8. On one loaded machine, with 3 + 4 processes: pause the
metadata nodes, copy their directories, continue, PUT once, and send SIGKILL on the response. The copy was refused in 3 of 3 runs that killed the
metadata nodes and in 3 of 3 that killed every node, and the newer disks served the version each time.

In one 10 s profile of `rangestore bench` at 10,000 parts/s on that cluster, the witness code had 1.0% of a metadata node's CPU samples and 0.4%
of a storage node's, without the transport's share.

## Which orphans are quarantined

At first it was every orphan of the last `commit-floor`, 12 hours by default, because a slow write can commit that long after it began. Each
power loss leaked them all, unreported.

| Option | Verdict |
|---|---|
| The time at which a shard was written | Unsound: the first chunk of a slow part is old when the part commits. |
| No quarantine after a clean stop | A copy of cleanly stopped disks can be restored after the cluster has run on. |
| A bound in each command | An idle range never learns it. |
| A quarantine that expires | Erases the bytes that it exists to keep. |
| Gateways report their oldest write in progress, and the controller commits the minimum once all ranges have served for 4 s more | Chosen. It costs one counter per write and no message. |

A gateway that has been silent for so long that the controller has forgotten it no longer holds the bound back.

## Wrong guesses

- "Ranges that are not behind may resume." A copy younger than the last time sample left only one object range behind. The system range ran on,
  and its samples made the newer disks look rolled back when they were returned. It now resumes only after all stores have checked their waiting ranges.
  If it has kept running, other ranges on the restored disks do resume, and a write to one whose replicas were all restored is lost by the swap, and reported.
- "Only commands are progress." A copy from before a move would have revived the former replicas of an idle range.
- "The list of witnesses can be polled once a second." One fetched while nodes joined left some without marks for that second.

## Deleting bytes

Chunk states, garbage records and volume records are read from a majority at or after the leader's applied index. A confirmation command in
the log was the alternative, but followers return no results, and it would wake and write every range that the sweeper only reads.

"The answers are from one index if the leader has applied nothing meanwhile" was wrong: followers apply first at times, and about a third of the
simulation's seeds logged a disagreement of intact replicas. Each answer now carries its index.
