# Bounded memory for the archive's collector

**Problem.** A pass held the listing of the whole archive, the shard headers of its members, and a summary of each blob. Forty billion parts
are about 600,000 pieces, and the logs of idle ranges came on top.

| Blobs, in 10,000 ranges | Before: live heap, pass | After |
|---|---|---|
| 110,000 | 65 MiB, 0.9 s | 30 MiB, 0.3 s |
| 410,000 | 228 MiB, 4.3 s | 30 MiB, 1.1 s |
| 1,610,000 | 892 MiB, 25 to 35 s | 30 MiB, 4.3 s |

The former archive had only logs, and its figures omit the cached headers. `BenchmarkAgedCollection` has half logs and half pieces. `BenchmarkAgedScan` adds what replaced those headers:
3.5 MiB of heap, 106 MiB of files and 1.1 s per iteration for 1.6 million blobs. Single runs on four shared cores.

## Options

| Option | Result |
|---|---|
| One share of the ranges per pass | Prototyped earlier. A tail has segments of all ranges of its store, so tails were hardly ever deleted: 29,394 summaries with 4 shares, against 1,906 without. Each share also reads every header again |
| Smaller records | Only moves the limit |
| Folding an unsorted stream | Logs alternate between replicated and coded volumes, so half of them stay separate intervals until the end |
| An index by name on the storage nodes | A new request and a second mechanism until finalization |
| A temporary Pebble instance | It ends the process when it cannot write its manifest, and full metadata disks are a tested case |
| **One sorted run per volume, and a merge** | Chosen |

A run is the listing of one volume, sorted by name, as an S2 stream. It is kept while the members' digests are unchanged, so a pass that times out
loses nothing. Runs above 32 KiB are unlinked files in the metadata directory. Small clusters never write one.

In name order the logs of a chain are adjacent, and so are the pieces of a base. The first iteration reduces pieces to "this base is complete",
and consecutive logs to the name that their merge would have. **The code that decides deletions and audits accepts those names unchanged,**
which was the main risk. The second iteration compares each group with that overview. Both happen in one pass, so tails are not delayed.

Logs that may be superseded need their span, and two passes. At most 32,768 join per pass. Some are never superseded, such as those of an abandoned history,
so a cursor takes turns among them.

The old pass was quadratic in the logs of a chain, because it searched for a containing log. A running maximum of the ends removed that. The pause
fell from 300 to 60 µs per blob and the collector stays under a tenth of a core. That means fewer waiting tails and earlier notice of a lost blob.

## Bases for idle ranges

The first idea was a base for every idle range that has any log. But a reference scan is a step of every range, and runs after each disk failure, so that
would rewrite the whole archive daily. After an hour without a step, a range now renews at 1/128 of its base instead of 1/8. A base of 256 MiB then keeps at
most 16 logs of 128 KiB, instead of 256. This is arithmetic; no run was long enough to measure it.

## What still grows

- About 3 KiB per range, and the summaries of the tails of the last 6 minutes.
- While a changed volume is listed, about 250 bytes for each of its blobs, by estimate. Volumes are read together only up to 131,072 blobs.
- `recover` still holds the whole listing while it runs: 72, 250 and 675 MiB for 200,000, 770,000 and 1.6 million blobs, without their names (`BenchmarkAgedCover`). It was left so. The controller's 1 GiB is
  not loaded then, and a restoration needs the address of every piece and log, so streaming would only move the listing to a file.
