# Old state on a returning node stops it or the cluster

**Found by** an independent tester.

## Witness files that outlast a restore stop the next upgrade

**Symptom.** The data directories are restored from a copy at cluster version 4, and `state-dir` is not. After the next upgrade of a storage node, every request gets `503`.

**Cause.** The node answers with the witness set and the marks of the discarded history.

**Fix.** If its state has a set while a data disk has a witness file of version 4, a starting node abstains until a controller has answered, for at most 10 s. If that has version 4, the node deletes the state, and takes the disks' copies.

**Cost.** Up to 10 s at the start of a node with such an old disk, if no controller runs.

**Still open.** Without a controller, as when all nodes are stopped for the upgrade, the node keeps the state. It then sees the same as beside an unintended old image of all data directories, which that state must stop.
Deciding by the disks' version alone would discard that evidence, and also the state of a node that loses power just after the finalization.

**Tests.** `TestStateWithASetIsDiscardedOnlyIfAControllerHasVersion4`, and `TestKnownIssueWitnessStateOutlastsARestoreOfVersion4` for the open case.

## A disk that has missed many rotations of the secret could not return

**Symptom.** Its node exited with "the cluster secret does not unwrap the cluster key". That took 52 missed rotations of 53, or 17 of 79.

**Cause.** The wrapped key has a fixed maximum size, so more data keys leave room for fewer digests of its predecessors.

**Fix.** Once that list is full, a node that has the cluster's key accepts a disk whose key has no more data keys and is no successor. The disk's cluster ID is checked as before.

**Cost.** Nothing proves that key redundant, so the disk keeps it as `cluster-key.former-*`, with a warning.

**Tests.** `TestDiskThatHasMissedMoreRotationsThanTheKeyListsCanReturn`, `TestKeyThatMissedManyRotationsMayBeSuperseded`.
