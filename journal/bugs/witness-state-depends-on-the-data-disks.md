# The witness state was ignored or misplaced

**Found by** two independent testers.

## A storage node with only new data disks was no witness

- **Symptom.** If half of the storage nodes got only empty data disks while the cluster was stopped, it did not resume, although every `state-dir` was intact.
- **Cause.** The name of the witness file has the cluster ID, which came only from a data disk or from the controller. The controller waited for this witness.
- **Fix.** The node takes the ID from the contacts of its join nodes, if it has a state with a witness set for that cluster. It then refuses other clusters. It gets the key for sealed marks
  from the metadata nodes or the other witnesses, and abstains until then. Its disks still join only through the controller, and `recover` still counts them as empty.
- **Rejected.** Finding the file by the address alone: a reused `state-dir` has the states of former clusters, whose marks and fences would stop the new one.
  Answering without the key would hide rollbacks, and lose the fences of a partial recovery.
- **Test.** `TestNodeWithOnlyNewOrFailedDisksAnswersWithTheStateOfItsPeersCluster`, `TestNodeWithOnlyNewDisksAbstainsUntilItsPeersHaveSentTheKey`.

## The default `state-dir` could be on a data disk, or a relative path

- **Symptom.** With the home directory on a data disk, the witness state was replaced or restored with that disk. Without a passwd entry it was in `./~`, and a start in another directory lost it.
- **Cause.** The witness took the first writable candidate. The tilde was expanded by a user lookup, and stayed if that failed.
- **Fix.** `ChooseStateDirectories` prefers absolute directories on mounts without a data directory, and `$HOME` replaces a failed lookup. The others are read last. After `upgrade finalize`
  the state is rewritten in a preferred directory, and then deleted from the others, also if an image of the data disk brings it back.
- **Rejected.** Reading in the former order until the move has ended. A restored data disk would then override the moved state.
- **Cost.** A state that this release creates below `$HOME`, for a user without a passwd entry, is not found by the previous one.
- **Test.** `location_test.go`, with a power loss at every operation of the move, `TestStateDirectoriesAvoidDataDisksAndRelativePaths` and `TestDefaultStateDirectoryIsAbsoluteWithoutAUser`.
