# Detecting and repairing damage in the metadata store

## Problem

One flipped bit in the last MANIFEST record hid 20 of 160 locked versions, and a missing older WAL left 44 of 14,494 listed. `EIO` reached
the store as a plain error, so a leader answered 503 and then crashed in a loop. Damage on a follower was never found. Where Pebble did
report corruption, one block cost the whole store its votes.

## Gaps at open

Pebble 2.1 stops at the first invalid MANIFEST record, replays whichever WALs it finds, accepts an older WAL that ends at a record boundary,
and then deletes the tables that it does not know. So the check has to run before `pebble.Open`.

| Option | Result |
|---|---|
| Sequence numbers alone | Not a proof. The MANIFEST stores only an upper bound, ingestions take numbers outside the WAL, and after each start the oldest unflushed WAL is a file that never existed. A strict rule would quarantine after a crash. Kept, with a slack of 1,024 per WAL, for directories of format 1. |
| A counter in every batch | Needs a store-wide order of commits, so a mutex around the memtable insertion. One chain per replica misses a gap unless that replica wrote both in it and after it. Not built. |
| An inventory file, written after each MANIFEST sync and WAL creation | Chosen. It is a lower bound, so no crash can violate it. It costs two syncs per flush, compaction and WAL, and none per request. Its MANIFEST and table parts do not depend on Pebble's WAL. |

That slack also hid a short WAL that was lost together with the inventory. A store of format 2 without a current inventory now gets none. For
format 1 it stays, because an ingestion before the upgrade must not cost a store; the checksums of its ranges are compared at once instead.

A test that copies the disk before every write found one false alarm, which format 1 had too: Pebble can make a MANIFEST's marker durable before
the file's directory entry. The store now syncs the directory in between.

The damage matrix found that a table with the content of another passes every block checksum: a consumed ETag won. The inventory now has a
fingerprint of both ends of each table, verified when the file is opened and, by one `fstat` per uncached block, after any modification.

## Confining damage

Quarantine gives up the votes of all ranges, so two stores with one bad block each would end a cluster of three. A replica's log and vote
are in other tables than its records, so it can stay a Raft member and lose only its state machine. It skips commands but still applies
splits and membership changes, because elections and restart recovery wait for those. It must be able to lead: with the third replica
dead, it may have entries that the intact one lacks.

Wrong guesses:

- That `Excise` could cut one range out of a damaged table. For local files Pebble reads the table to compute tight bounds, and reads nothing
  only if the span contains the whole table. So all replicas that overlap the table are replaced, and the store waits until that is safe.
- That a peer without reported damage is a safe source. With one store dead, the other may have damage that it has not found. A sole source now
  scans first.
- That one scan of a suspect replica suffices. After a transient error on all three stores, all stayed suspect and none could repair.
- That a missing table could be confined at open. `SSTables` fails for a file that Pebble has not listed, so its bounds are unknown.

Replacing a diverged replica through the range planner was rejected: with three nodes there is no store to move it to.

## Checksums

Each replica sends its digest to the others and judges only itself, so a diverged leader decides nothing. Without a majority the range keeps
serving: refusing would need an operator's tool to choose a side. A range's phase within the interval follows from its ID; 3,000 ranges
at 30 days come to 100 checks a day, and no other replica wakes.
