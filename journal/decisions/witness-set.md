# An explicit witness set

## Problem

Six open faults had one cause: nobody had decided who the witnesses were. They were "the first 31 storage nodes that a controller lists", each known by its address, each with two
files on changing data disks. Every reader derived its own quorum, in seven places.

| Fault | Effect |
|---|---|
| Most witnesses are decommissioned behind a partition and keep running | They confirm an old image: lost writes |
| A fenced witness is restored | A replaced tier serves again: lost writes |
| Half of the witnesses are replaced while a metadata node is down | It cannot prove its disk |
| A witness starts with a failed disk, or with half of its disks failed (two faults) | It confirms nothing, or abstains |
| `recover` counts storage nodes, and ranges count witnesses | It rebuilds, and then exits with 1 |

## Design

`witness.Changer` is joint consensus with a copy, and the system range is its log. `witness.Quorum` has the five rules. One rule binds every caller: answers count only if none has a newer set.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the set? | In the system range, and at every witness | Only at the witnesses: a tier whose witnesses were all erased would create a new first set, and serve beside its replacement. Only in the system range: boots and `recover` have none. |
| During a change | Quorums in both groups | Sealing the old members until the new ones have the copy. A controller that dies in between needs a boot, which needs witnesses. |
| Abort a change? | Never. A read round first checks that it can end. | A rebuilt system range could abort a change that the lost one had finished, and drop what only the new members hold. |
| Old quorum of a change | A majority | Half, as the lease. It meets every majority, but only once: with 2 of 4, a restored one and the other two are the 3 of 4 that prove a mark. |
| Members | At most 31, with domains in turn | All storage nodes: each join would copy from half of them, and each boot sync at all. |
| A new member's answer from before the copy | The caller discards all answers when it learns a newer set | An "installed" flag at each member. One that had missed a change could not count until a controller had caught it up. |
| Files | An atomically replaced state file, and appended marks | One log. After a power loss, a hole in it looks like damage, and every witness would become a new member at once. |

## What the design first got wrong

These were found on paper before the code. The last column says what now checks each.

| First idea | Why it fails | Fix | Check |
|---|---|---|---|
| Copy the highest boot from a majority | That majority meets the boot's in one witness. If that one was restored, all new members confirm the older boot. | `min_proof_version`: a copy from fewer than N/2 + 2 sources proves no earlier boot | Seeded bug "every copy proves" |
| The highest number is the last boot | A copy that crashes twice before its registration has a higher number than the original that has voted | The entry must be on a majority, or the copy proves nothing | The model has unregistered boots |
| Copy entries whole | `replaced_boot_id` is true of one witness only | The copy omits it | The model |
| An image registers at the set that it knows | With one restored witness, a majority of an outdated set hides its change. The newer disk is then still proven. | An unproven boot takes its number after its recovery, which brings the peers' set | A script. 100,000 random schedules missed this one. |

The last fix relies on a peer that knows the newer set. The former rules had the same gap, without that fix.

The damage matrix found one more. A read error in the marks file made the node a new witness. A running node never reads that file, so the error showed only at a restart,
while the other two nodes were down. Unreadable marks are now skipped like damaged ones, and a running node reads its state file every second.

## Model checks

Both run the real `Changer`, `Table` and `Quorum`, with calls that reach random subsets, interrupted changes, and one restored or destroyed witness.

| Model | Without a bug | Schedules until each seeded omission fails |
|---|---|---|
| Boots, with the real `Tracker` | 200,000 schedules, 480,000 changes | Unannounced change 8, ignored newer set 8, no copy 1,000, every copy proves 1,227, empty host as a member 3,125 |
| Fences and leases | 10,000 schedules, 19,000 changes | Empty host 1, unannounced change 11, ignored newer set 23, no margin 30, unstored fences 65, no old majority 144 |

The first boot model drew its events uniformly, and needed up to 4,423 schedules for a seeded bug. It now follows the order of an attack: take images, outdate them, start one.
The model check of real stores has sets too, and every script of numbered boots runs with a set and without.

## Costs

- With half or more of the witnesses lost, their decommission needs `--destroyed-storage-nodes`. With 2 of 4 it used to finish by itself, which was the unsafe case.
- Likewise 2 of 4 hosts that return without their state keep serving, but no metadata node restarts until that command. The simulation found this: it erased 2 of 4 machines, and then cut the power.
  For a while, it and the fault suite erased the state of a minority only. Both erase it all again, and their operator then runs that command.
  `TestPowerLossAfterHalfOfTheWitnessesAreErased` and `TestHalfOfTheStorageNodesAreErased` have that history in every run.
- `recover --skip-absent-nodes` needs all of 3 or 4 witnesses. Without that flag it keeps the old quorum. A margin there would refuse every recovery beside one stopped node of 4.
- A store that is down while a dead witness leaves a set of 3 or 4 needs restart recovery. A second threshold for stores with a mark would have saved that for 4, and was left out.
- A copy of the data directories alone is no copy of the cluster any more: the witnesses report it as rolled back, truthfully.
- A `state-dir` that is lost at every restart stops a cluster that restarts as a whole.

## Lines

Counts are of source files without tests.

| | Before | After |
|---|---|---|
| The witness in the storage node | 1,229 | 761, and 268 for the previous release |
| Placement files, the choice among disks, and copying from peers | 646 | 0 |
| Places with quorum arithmetic | 7 | `witness.Quorum`, 161 lines |
| The set: selection, change and its driver | 32 | 389 |

The total rose by about 700 lines, and 538 of them are in four files named `version4.go`. The plan was to delete the rules for decommissioned witnesses now.
But a cluster runs beside the previous release until it is finalized, and must be no worse meanwhile. Without those rules it would either wait for decommissioned nodes or prove less.
They go with the support for cluster version 4, as do the copies on the data disks that allow a return to that release. `may_be_outdated` is only read.
A migration beside an unread disk stores the entry's number minus one without a boot ID, which objects to every earlier boot and confirms none.

Repeating its test 50 times showed that a stop during the first read created a state from no disk at all. The read now fails instead.

That migration trusts any readable file. A clean stop writes the table to every disk, so it is current unless the node crashed and both its files are on failed disks. The node then counts as the one restored witness.
