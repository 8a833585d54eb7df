# A replica that is ahead of confirmed images

## Problem

Two symptoms had one cause: a mark named the last applied entry, and nothing distinguished entries that hold writes from those of elections and scrubs.

- **A hang.** One node stops with every write. The other two elect a leader, whose empty entry is witnessed, and are then restored. No log reaches the witnessed position,
  so the range stayed `ranges_rolled_back` after the first node had returned.
- **A hidden loss.** Two confirmed images elect a leader that lacks entries which the third replica has committed. That replica ignored the leader for good, and `status` said "catching up".
  The entries were those of a scrub in 5% of the runs of one simulation test, but could be acknowledged writes.

The test had first been changed to avoid scrubs and leader balancing. It has both again, and a second one has an election before the restore.

## Fix

- A mark also names the last entry that raised the progress, and that is the floor for votes.
- A follower whose committed entries the leader lacks sends its own mark. If the leader's history contains it, a snapshot replaces the follower. Otherwise the range is suspended, as by a witness.
  The follower checks the snapshot's history again before it drops its log.

| Option | Verdict |
|---|---|
| Replace the mark's term and index | A rebuild needs them to prove entries uncommitted. The new position has its own fields. |
| Lower the floor and nothing else | The restored majority can then elect in a term whose entries were lost. Two different entries with one term and index are invisible to Raft, and the replicas would diverge. A restarted replica now first takes the mark's term. |
| Always replace the follower | It may hold the last copy of acknowledged writes. |
| Compare appends only | A leader with a truncated log sends a snapshot, which overwrote those writes silently. Snapshots are compared too, and so are appends below the follower's truncation. |

The position is stored beside the progress that it belongs to, because the previous release keeps unknown fields unchanged while it raises the progress.

## Limit

A follower's uncommitted tail can hold an acknowledged write, since it learns commit indexes late. Raft overwrites that tail. This needs a restored majority and a write that no witness has.

## Tests

`TestReplicaWithEveryWriteIsElectedAfterALostElection`, `TestReplicaWithEntriesThatRaisedNoProgressIsReplaced`, `TestReplicaWithWritesThatConfirmedImagesLackSuspendsTheRange`,
and the two `TestRestoredMajority…` tests of the simulation.
