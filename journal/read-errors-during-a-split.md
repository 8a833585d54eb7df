# Open: read errors during a split invalidate every replica

- **Found by** an independent check of the metadata tier, in 2 of 9 runs with a delayed network. The previous release has it too. No write was lost.
- **Symptom.** Reads fail on all metadata nodes between the proposal and the apply of a split. Both sides then have no leader until `recover`.
- **Cause.** A blocked replica applies the split without its records. That changes its generation, so it is invalid, never retries, and waits for a snapshot that nobody can send.
- **Not attempted yet.** A blocked replica could postpone a change of generation until another replica is intact beyond it. That delays membership changes too, so it needs the model check.
- **Test.** `TestKnownIssueReadErrorsDuringASplitInvalidateEveryReplica`.
