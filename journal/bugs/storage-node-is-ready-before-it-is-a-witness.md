# A new storage node is ready before it is a witness

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** For about a second, only the former witnesses count. If most of them fail then, the cluster stops, and a decommission blames a lagging archive.

**Cause.** The readiness probe does not wait for the change of the witness set.

**Test.** `TestKnownIssueStorageNodeIsReadyBeforeItIsAWitness`.

The test drops the requests that change the set, to prolong that second. It does not cover the wrong cause that a decommission reports.
