# `verify` on the storage nodes

**Problem.** One process read every byte, 16 versions at a time, and each version part by part. It first listed the whole bucket without output.
The command's cores and its link bounded the rate, so the check after a recovery could not finish on a large cluster.

## Decisions

| Question | Choice | Alternative |
|---|---|---|
| Unit of work | A *section*: an interval of part numbers of about 32 MiB. Calls carry up to 128 MiB of them, where a small part counts as 512 KiB | A key range for each node needs a marker for each, merges reports, and leaves one image on one node |
| Who reads the records | The node | The command would make two queries for each version, which was its limit with small objects |
| Which gateway | A second one in the node, without a cache, created at the first call | The node's own gateway could pass a version from its chunk cache while the disks have lost it |
| A failure on a node | The command reads the section again itself | Classifying errors: overload, a partition or a stale key on one node would each have to be told from damage. This also is the path before cluster version 5 |
| The time filter | The commit time | `LastModified` of an upload is its initiation, so `--since` would miss the images that were completed last |
| Locks for an audit | A flag of the listing adds them | One query for each version, or the feed's scan, which has another order |
| The total | A second listing runs beside the check | Usage counters know no prefix and no time |

Part numbers may have gaps, so the last section has no end, and a node stops after 64 MiB and names where to continue. A null version can be replaced between
two sections. Their content IDs then differ, and it is checked again as a whole.

## Measurements

`scripts/measure-verify`, on 32 cores of an AMD EPYC virtual machine with 8 storage nodes at 4+3, alternating with ce83044. Each cell has all three runs.

| Load | Cores of the command | ce83044 | Now |
|---|---|---|---|
| About 75 images, MiB/s | 2 | 727, 915, 929 | 3,027, 3,227, 3,277 |
| | 32 | 4,318, 4,421, 4,482 | 6,851, 6,821, 6,503 |
| One image of 0.5 to 1 GiB, MiB/s | 2 | 296, 415, 399 | 1,456, 1,995, 1,997 |
| | 32 | 486, 451, 472 | 2,787, 2,786, 2,624 |
| 4 KiB versions/s | 2 | 7,477, 7,199, 7,562 | 35,378, 36,907, 36,049 |
| | 32 | 7,468, 7,396, 7,439 | 35,212, 35,941, 37,675 |
| `--metadata-only` with a CSV report, versions/s | 2 | | 147,678, 139,580, 162,303 |

The command's CPU time for the images fell from 10 to 13 s to under 0.2 s. The new runs last only 0.2 to 1.6 s, and include the start of the process.
The run with 2 cores always came first. The new command is nearly idle in it, so its lower rate is probably that of a cold page cache; that was not isolated.

All nodes shared one machine, so this shows that the command is no longer the limit, and not how the rate grows with machines.

## What remains

- One process lists and reports. At the measured rate, 1.2 billion versions take over 2 hours, also with a time filter, which the command applies.
- A section goes to any node, so most shards cross the network once.
- After `recover --accept-loss`, the versions without bytes are old ones whose deletion was lost. `--since` does not select those.
