# Rotating the cluster secret

## Problem

One secret gave the internal TLS key, the admin token, the key that signs contacts, and the wrap of the cluster key. It could not be changed,
so the only remedy for a leaked or guessable one was a new cluster. A rotation has to fail no request, survive a crash at any point, leave
nothing that the old secret opens, and take back a disk that missed it while it still refuses a wrong secret.

## Procedure

| Option | Judgement |
|---|---|
| Several secrets in one file | Impossible: several lines already form one secret. |
| A second flag, and rolling restarts | Two restarts of every node, and two edits of every configuration. |
| The command sends the new secret to the nodes | Whoever has the old secret could receive it. Nodes cannot write `/etc` or a Kubernetes Secret. |
| Replace the file in place; the cluster stores both wraps and a bridge between the identities | A gateway has no disk, so one that restarts with only the new secret reaches only nodes that have it too. Cross-signed certificates fix that, but the old secret could replay them later. Two commands. |
| **A second file, `FILE.new`, that nodes poll** | Chosen. A node that restarts at any step reads both secrets from its host. No replicated phase exists: the rotation is one command of the system range, and `status` derives the step from the heartbeats. |

Only the last was built. Its weakness: an operator who renames the file everywhere before the command, has no other copy of the old secret, and
then restarts every node has destroyed the only secret. Running nodes keep it in memory, and `status` tells the operator to restart none.

## Connections

Closing the old connections fails their calls. Draining them lets frames of one lane overtake each other, and a hostile peer never drains.
Instead each side signs exported keying material of the TLS session with every secret that it holds, whenever that set changes. The session keys
are ephemeral, so the old secret does not reveal them. Retiring a secret closes exactly the connections whose peer proved no other. The proofs
travel in pings and pongs, whose message the previous release ignores.

In a handshake the client names its newest secret in the server name. That is plain text, so a guessable secret is never named.

## Telling a stale disk from a wrong secret

With only the new secret, both look the same: the stored key does not unwrap. A successful handshake is weak evidence, since two nodes can share
a wrong file, and it does not show that the stale file holds the same key and may be overwritten.

A rewrapped key therefore lists the digests of its last 256 predecessors. They extend the salt, so the existing unwrapping authenticates them
unchanged. One predicate then decides whether a node may start, whether a file may be deleted, and which of two wraps is newer.
The successor comes from another disk or any node, because all metadata nodes may be stale. The controller restores a rotation that a
recovered system range has lost in the same way. The salt is derived, so repeating a lost rotation gives the same bytes and no fork.

The price: a wrong secret stops a node after 10 s, not at once.

Opening Pebble replays and rewrites its WAL, so "a wrong secret changes nothing" needed a copy of the wrap beside the store. That file also
covers metadata nodes without a replica of the system range, and records a finished purge.

## Where the old wrap was

- The system state is rewritten with every time sample, so it is all over the WALs and in several tables, compressed. The test decodes the tables.
- Recorded outcomes of requests hold a copy of the whole state for up to 50 hours. No compaction removes those; the command rewrites them.
- The log entry that stored it. A follower that is down held the truncation for up to 50,000 entries; a purge no longer waits for it.
  It does wait for the archive to take the entries, unless the range has no base yet: without storage nodes that wait never ended.
- Obsolete tables that an iterator keeps open, quarantined stores, and key files that were set aside as damaged.
- The metadata archive. It is encrypted by the cluster key, so only someone who has that key already can read the old wrap there.

Left: a file that was set aside with damage inside the key itself, which cannot be told from the last copy of another key; a quarantined store
whose cluster is unknown; and freed blocks.

## Not changing the cluster key

An old disk with the old secret still yields the key of all objects. A new key would need a key number in every part, and rewriting all
locked data to protect what exists. The manual stated the limit, until data-keys.md added that number.

## Results

Three metadata and four storage nodes on one busy machine:

- Three rotations during 40 s of `bench` (64 agents, 4 KiB parts) took 5.0, 5.1 and 4.2 s with their purges. 77,841 parts had no error and no SlowDown.
- A cluster that was upgraded node by node from cluster version 2 had all nodes and the command killed at ten delays from 0.05 to 1.3 s. At the
  kill 0, 2 or 4 of the storage disks had the new wrap. Each time it restarted, the repeated command finished, and a raw search found no old wrap.

The first version reported success without purging, because one field was not copied into the configuration. `status` was clean; only the
search of the disks showed it.
