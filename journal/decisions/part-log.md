# The part log and packs

## Problem

In the main job apply was 14% of 8 cores: memtable inserts 5 to 6, decoding 2.4, Complete 2.4 to 3. On 60 + 15 machines, apply and compaction
were 59% of the metadata nodes' CPU. Each part was one record with a 75-byte key, inserted at a random position of a 64 MiB skip list, and
rewritten by every compaction.

An earlier prototype kept the parts of open uploads only in memory. It saved about 10 µs per part, and gave NoSuchUpload, NoSuchVersion and
InvalidPart under splits and moves. A miss is worse than that: the sweeper deletes a chunk that has no part record once the commit floor has passed
it, and replicas that miss alike confirm each other.

## Options

| Option | Verdict |
|---|---|
| Pack at Complete only | Adds a delete to each insert. Not built. |
| Parts in memory, recovered from the Raft log | Needs a second applied index, holds on truncation, and an overlay in every view. Not built. |
| One local record per apply batch | Batches differ between replicas, so snapshots, checksums and splits must each write out first, and views need an overlay. Each is a rule to remember. Not built. |
| The newest parts in the range state | Rewrites them with every batch, and a view's state may be older than its records. Not built. |
| **One replicated record per Raft entry** | Chosen. |

Entries, unlike batches, are the same on every replica. So a segment can be an ordinary record in an ordinary column, and the decision to write out
can be a function of the records. Snapshots, checksums, repair, removal and restarts did not change at all. A query replays the log from its
own iterator, and the machine's memory is a cache that the same code rebuilds. Only a query about an *open* upload replays anything.

A pack is keyed by the *last* number of its 64. A scan from part n then starts at the right record in both layouts. The layout is chosen when the
upload is created, so commands of versions 2 and 3 can mix on one upload.

## What went wrong on the way

- **A fixed limit of 512 KiB was slower than no log** with 3,000 uploads in one range: 5.5 against 4.9 µs per part, because each write-out rewrote
  every pack for one or two parts. The main job, with some 150 uploads per range, hid that. The limit now grows with the open uploads (1.4 against 3.9 µs,
  at 4 KiB each). Its minimum fell to 64 KiB because a real node has a thousand ranges with one upload each.
- **The log's first sequence was in the range state.** A view's state is normally older than its records, which was harmless. But a split whose right
  side has already been removed publishes its state *before* the commit, and a view would then have seen an empty log and no packs. Found by reading; it is a record now.
- **That same split skipped `Machine.Split`**, which until then wrote only to the right side. The left side would have kept a log that its peers had
  written out. Found by reading, and tested.
- Reusing the segment numbers after a write-out was rejected: a scan would step over every older version of those keys in the memtable.

The sweep test was written after the code, and checked by three seeded defects instead: views that ignore the log, a split that does not write
out, and snapshots without the column. It fails with each.

## Gains

The machine was shared, so shares of the profile say more than times.

| Main job, 8 cores | Apply | Of that: inserts | Complete |
|---|---|---|---|
| Before (seconds 2 to 6) | 14.2% of 227 µs | 4.9% | 2.4% |
| One-pass decoder and part log (seconds 2 to 6) | 9.3% of 245 µs | 2.0% | 1.5% |
| With the other changes of the day (seconds 8 to 23) | 9.5% of 148 µs | 1.9% | 1.9% |

That is 14 µs per part for three replicas, against 24 to 32: about half, where the aim was a third. What remains is 2.7% for new parts (two thirds of
it cache misses on the upload and its buffer), 1.9% for inserts (eight per image, two per entry), 1.5% for point reads, and 0.8% for page faults of the growing heap.

One replica without Raft, 30 ranges, 3,000 uploads of 50 parts on average, entries of 10 commands, and an imitated Raft log in the same Pebble
instance. CPU seconds, one run each, the runs of one size at the same time:

| Variant | Parts | Apply | Flush and compaction | Table bytes written per part | Levels and sublevels |
|---|---|---|---|---|---|
| One record per part | 8 million | 70 | 60 | 405 | 2 |
| Part log and packs | | 45 | 30 | 410 | 3 |
| **That, with a 64 MiB base level** | | 44 | 20 | 303 | 3 |
| Instead, 128 MiB memtables | | 48 | 19 | 250 | 2 |
| Instead, `L0CompactionThreshold` 8 | | 47 | 16 | 221 | 35 |
| Instead, the fast codec for short-lived columns | | 45 | 29 | 411 | 3 |
| Part log and packs | 30 million | 184 | 157 | 678 | 3 |
| **That, with a 64 MiB base level** | | 186 | 108 | 420 | 4 |

Wrong guess: packs write no fewer table bytes, because Pebble's prefix compression had already removed the keys. They halve the CPU time per byte. The WAL
fell only from 338 to 325 bytes per part, of which 190 are the Raft entry. Larger memtables were rejected for their memory and replay time, and the higher threshold for its 33 sublevels.

| Other change | Own gain |
|---|---|
| One-pass decoder (`new_part.go`) | Checking and decoding all commands took 2.4% of the samples; now 0.4%, plus about 0.7% for the one pass. The prototype reused messages, and only a comment forbade retaining them. Local variables make that the compiler's job. |
| The cached upload holds its key, its buffer and its record | The read of the upload record in Complete (0.45%) is gone. The cache misses of a new part fell by less than the noise. |
| No Bloom filters in the lowest level, where Pebble's reads ignore them | 199 to 195 bytes per version |
| Packs | 48 to 45 bytes per further part; Complete of 10,000 parts 4.6 to 3.2 ms in apply, and 7.9 to 7.8 ms for the client |
| Deleting the forced growth of the first memtable | None: 4 KiB GET/s 44,500 and 21,300 without it, 47,600 and 20,200 with it, on new stores |

The indexed batch costs 0.06% and stays.

## Not done

- A query about an open upload replays the whole log, up to 4 MiB in a range with 500 active uploads. A page of ListParts for a sole upload took 2.6 against 2.4 ms; a busy range was not measured.
- A 4 KiB GET seeks four records, at about 10 µs each on a loaded machine with 700,000 objects (`BenchmarkGetObject`). Only a cache of hot keys would remove
  much of that. It needs invalidation that is atomic with views, and restores read each key once.
