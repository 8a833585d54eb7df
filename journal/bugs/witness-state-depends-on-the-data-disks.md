# The witness state is ignored or misplaced

**Found by** an independent tester. **Open:** no fix has been tried.

## A storage node with only new data disks is no witness

**Symptom.** If half of the storage nodes get only empty data disks while the cluster is stopped, it does not resume, although every `state-dir` is intact. After a power loss without one metadata node, fewer can suffice.

**Cause.** The name of the witness file has the cluster ID, which comes only from a data disk or from the controller.

**Test.** `TestKnownIssueReplacedDataDisksHideTheWitnessState`.

## The default `state-dir` can be on a data disk

**Symptom.** If the home directory is on a data disk, the witness state is replaced or restored with that disk. Its loss on half of the nodes stops the cluster.

**Cause.** The witness takes the first writable candidate. Only the mount records skip those on a data disk.

**Test.** `TestKnownIssueWitnessStateIsWrittenToADataDisk`.

## The default `state-dir` can be a relative path

**Symptom.** If the user lookup fails, as for a container's user ID without a passwd entry, the state is in `./~/.local/state/rangestore`. A start in another directory loses it, and on most nodes that stops the cluster.

**Cause.** The tilde is expanded by a user lookup, and stays if that fails.

**Test.** `TestKnownIssueDefaultStateDirectoryIsRelativeWithoutAUser`.
