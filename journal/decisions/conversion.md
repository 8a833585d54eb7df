# Converting sealed volumes to another code

**Problem.** 16+4 stores 1.25 bytes per byte in place of 1.75, but a volume kept its code for the seven years of its locks.

**No new protocol.** [Re-encoding](re-encoding.md) already moves a chunk of a locked version: to a target whose start the commit floor fences, by a `MoveChunk` whose garbage record is reclaimed only
once it is archived. Nothing in that argument uses that the source holds copies. So a conversion adds only the reading of coded chunks, and a plan. The property test of `MoveChunk` stays the model.

| Question | Options | Choice |
|---|---|---|
| Where the order is stored | A flag in each volume record; a record of its own; the settings | The settings. They are audited, archived and compared by revision already. Flags would take millions of writes to start or stop |
| What it names | "The current code"; a code | A code. Otherwise a mistyped `erasure-code` would rewrite the cluster |
| Where the progress is stored | A cursor; nothing | Nothing. The volumes with another code are the remaining work. A new term lists the emptied ones once more, until they are retired |
| Finding sources | All of them in the map of re-encodings; a cursor over the volume table | The cursor, 1,024 volumes a tick. Counts by code are kept with each volume's other totals |
| Targets | One per source, as for copies; shared | Shared. One per source would turn 7 members into 20, and a node's restart grows with its members |

**Why a target may take a second source.** The danger of a shared volume was an abandoned shard with the same chunk ID whose deletion is on its way. A target has such a shard only from its own
failed move. That is undecided until the floor passes the target's start, and from then on the range refuses every move to it. So the planner's limits on a target's age only save work.

**The test.** `TestWideCodes` first converted twice, with three faults each. A conversion of its data takes about a second, so two of five faults met a finished one. Now the two codes alternate, and each
fault gets a conversion of its own. The check reads the member files, and requires exactly the shards of the code for each large chunk.

**Slow disks.** With one slow disk in twenty, 64% of the volumes of 16+4 have a slow member, and 84% of the nodes of 36 disks have such a disk. The detector excluded only a minority of the *nodes*, so it then excluded
nothing. A disk now counts as its share of its node. Acknowledging a write without its slowest member was rejected: it lowers the tolerance that is stated, and repair relies on every member having every acknowledged chunk.

## An independent check

It read the move, the sweep, the scan and `recover` against each other, and found no way to lose a referenced chunk. It found five faults of speed or progress.

| Find | How | Change | Gain |
|---|---|---|---|
| Any repair, move or offline node paused the whole conversion | Known | Each running repair takes the place of one task. Pausing only the nodes involved was rejected: a rebuild involves nearly all | With 7 stalled repairs among 30 nodes, 7 tasks in place of none |
| `checkChunks` sorts by owner, so a task read its source and wrote its target in the order of the keys. That defeats the read-ahead of 4 MiB, also in every later rebuild of the target | By reading, then `BenchmarkConversion` | Sort by chunk ID again | Bytes read per byte: 2.3 to 2.5 became 1.06 from 4+3, and 3.5 to 4.0 became 1.09 from 12+4. MB/s from 4+3, in pairs on a busy host: 317 to 589, 188 to 266, 222 to 483. From 12+4: 536 to 704, 392 to 235, 451 to 549 |
| Targets were placed by the counts of the gateways' volumes, which they do not change, so they went to the same nodes | By reading | Their own counts | At most 11 members on a node in place of 18, with a mean of 10 |
| A task whose target filled up returned only an error, so the planner counted no bytes and backed off, up to an hour. A full source nearly fills a target | A simulation with lost messages made no progress | An error only if nothing has moved | |
| After `recover --accept-loss`, the search for lost moves listed every target ever written: after a conversion, every volume | Known | Only those from the recovered commit floor on, newest first. The range would have refused an older one | No search, unless a re-encoding ran since that floor |

**Power losses.** `TestConversionKeepsShardsUnderFaults` suspends all syncs, clones the synced content of every disk, and counts the different shards of each chunk in the member files, before and after each fault.
A first version tracked an orphan, because the expected count had slack near its smallest size, and reported its deletion as a loss. Another ran the workload of locks, whose objects are too small to be converted; it
failed once because an unconfirmed clock offset had lengthened a lock, as it should. Exact counts need `end-quarantine` first.
In its final form it passed seeds 4 and 6, and seed 5 with the wide codes, each with 9 kinds of faults and 6 conversions. A worker that omits one shard fails it within 20 s. A seed takes minutes, so it runs only on request.

**Real processes.** `TestConversionAcrossDisasters` adds recoveries, old disk images and pauses beyond the commit floor. With two erased storage nodes `recover` demands `--accept-loss`, so that round also runs the search.

## Left

- A task ends at its first failed request, and status names no cause for a volume whose tasks keep failing.
- During a large conversion, the search for lost moves has tens of thousands of targets, and takes one at a time.
- The rate is that of a disk model.
