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

## Left

- A conversion pauses while any repair or move runs. In a cluster of 1,000 nodes that may be most of the time; it would need to pause only the nodes involved.
- After `recover --accept-loss`, the search for lost moves lists every target ever written, one at a time.
- Its rate on hard disks is not measured.
