# Two leader crashes can mark an intact metadata disk as diverged

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** `status` reports `disks_diverged`, and advises to erase the disk. The node votes in no range, so one more failure stops the cluster.

**Cause.** An uncommitted entry of a higher term, which Raft would replace, is taken for another history.

**Test.** `TestKnownIssueUncommittedEntryMarksAnIntactDiskAsDiverged`.
