# Old state on a returning node stops it or the cluster

**Found by** an independent tester. **Open:** no fix has been tried.

## Witness files that outlast a restore stop the next upgrade

**Symptom.** The data directories are restored from a copy at cluster version 4, and `state-dir` is not. After the next upgrade of a storage node, every request gets `503`.

**Cause.** The node answers with the witness set and the marks of the discarded history.

**Test.** `TestKnownIssueWitnessStateOutlastsARestoreOfVersion4`.

## A disk that has missed many rotations of the secret cannot return

**Symptom.** Its node exits with "the cluster secret does not unwrap the cluster key". That takes 52 missed rotations of 53, or 17 of 79.

**Cause.** The wrapped key has a fixed maximum size, so more data keys leave room for fewer digests of its predecessors.

**Test.** `TestKnownIssueKeyThatMissedManyRotationsIsNotSuperseded`.
