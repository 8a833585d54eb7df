# Reclaiming, lifecycle and expiry without waking idle ranges

## Problem

A node leads about 1,000 ranges, nearly all idle. Scanning them on a timer costs CPU, and proposing on a timer wakes their
Raft groups. Yet aborted uploads arrive at 20,000 a minute, and one dead disk must not stop all reclaiming.

## Choices

- The range state counts the garbage, token and lifecycle records ever written. Once a second the worker compares these
  counters with those of its last pass, and with the time at which that pass found the next record due. The counters only
  grow, so a split needs no recount. A changed interval also causes a pass where records wait: at first, garbage in a quiet range
  kept the due time of the former `reclaim-delay`, so lowering it on a full cluster freed nothing there.
- A lifecycle or expiry command holds a cursor, not a list of records. Apply runs the same bounded scan as the leader and acts
  on what is due then. A list would need a second evaluation per record, with a backward scan over the versions just deleted.
- Expired tokens go under one range tombstone, with the survivors rewritten, once a third of a window has expired. Fewer than
  128 are deleted singly, because every range tombstone makes Pebble refragment those in the memtable.
- A failed volume gets a backoff that all ranges share. Only the records with a chunk in it stay.

## Numbers

On `rangestore dev --reclaim-delay 2s`, on a heavily loaded machine, 26,800 aborts a minute of 6 parts each held the backlog
flat at about 1,700 records for 24 s. It was 0 within 10 s after the load ended. With `--lifecycle-day 4s`, rules took 189 MiB of
uploads and versions to the 6 MiB that a locked version and an unmatched key need, in 20 s.

Not measured: the CPU of the poll at 3,000 replicas, and a dead volume member in a real cluster.
