# A recovery forgot tokens that a recreated bucket had just inherited

- **Found by** two independent testers, by reading. A Go test then reproduced it.
- **Symptom.** A bucket is deleted and created again, and `recover` rebuilds its range seconds later. A retry of a request from before the printed time is executed again.
- **Cause.** `EndInheritance` cleared the bucket's predecessors once the copy was committed. The archive could lack the copy, and nothing then named the original tokens.
- **Fix.** The controller waits for the archive of the bucket's ranges first. If one was recovered since the copy began, it copies again.
- **Cost.** Gateways ask the predecessor until that is done. While the archive is unavailable, the deletion of a bucket with four predecessors waits.
- **Not fixed below cluster version 6,** where the copy precedes the publication. CreateBucket would have to wait for the archive without a bound.
- **Test.** `TestInheritedTokenSurvivesARecoveryBeforeItsCopyIsArchived`.
