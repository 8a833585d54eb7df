# `recover` omitted buckets that had lost locks

**Found by** an independent check of the archive and `recover`.

**Symptom.** With a metadata node killed during the rebuild, or after an interrupted run, the command exited with 0 and omitted up to 8 of 10 buckets that had
lost lock extensions. A repeated run could print the time of an archive that the first run had not seen. While the system range did not serve, it named no bucket.

**Cause.** The report was built from the responses of one run. A rebuild whose third install failed had a quorum but no response, and a later run planned
again to guess what the first had used.

**Fix.** The loss is part of the rebuilt range's history, so splits, snapshots, archive bases and later rebuilds keep it. The report is read from the survey
of the stores. An object range's loss ends with its hold. The system range and the volume ranges have no hold, so `range resume-deletions` sends them a new command.
Bucket names come from a replica of the system range if that does not serve. An audit record precedes each rebuild.

Storing the loss in the range state was rejected: replicas of two releases would encode it differently.

**Tests.** `TestEveryReplicaHasTheEarliestLossOfItsRebuilds` and the two tests beside it; `TestRecoverErasedTier`, `TestRecoverContinuesAfterItIsKilled`,
`TestConcurrentRecoveriesRebuildEachRangeOnce`, `TestRecoverWithoutAMajorityOfTheStorageNodes`.

**Cost.** A repeated run lists the ranges of earlier runs, with `rebuilt_earlier`. Before `upgrade finalize`, the rows of the system range and the volume ranges stay.
