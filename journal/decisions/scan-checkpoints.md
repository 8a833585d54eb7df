# Checkpoints of the reference scan

## Problem

The first pass reads every part record, which takes an estimated 1 to 2.5 hours in year seven. A rolling restart of the metadata nodes, or a returning rack, began it again.

## What can be kept

Once the floors are raised, the references to the scanned volumes only decrease. The sums of the pages that were read therefore stay valid for any controller, and for any boot of the members,
which are asked only afterward. A resumed scan is a slow scan, and the checks of each range's recovery epoch and floor apply unchanged. An older checkpoint is as safe as the newest.

The second pass is different: its verdicts are about the members. A new term cannot know whether a member has lost records since, unless its inventory is unchanged, and deletions change that. So it is repeated.

## Options

| Option | Verdict |
|---|---|
| Records in a range | Up to 60 MB through Raft and the archive for each checkpoint, a new stored format, and no use before the finalization. Not built. |
| A file on the metadata nodes | A restored disk could bring back the checkpoint of a discarded history. After a power loss of all nodes, new volumes need a whole scan anyway. Not built. |
| The former controller finishes its scan | Lost when that node restarts, which is the usual cause of a change. Not built. |
| **The memory of all live metadata nodes** | Chosen. No stored format, and a node of the previous release just refuses it. |

A checkpoint has no sums for volumes that the interrupted scan did not have. If those are at most half of the requested ones, the scan resumes, and they wait for the next one. Otherwise it starts again.

## Check

`TestRandomHistoriesWithChangesOfController` interrupts the model's scan up to three times, lets events happen between the terms, and resumes from any earlier checkpoint. It notices a checkpoint without its sums or its extents.
