# Read errors during a split invalidated every replica

- **Found by** an independent check of the metadata tier, in 2 of 9 runs with a delayed network. No write was lost.
- **Symptom.** Reads failed on all metadata nodes between the proposal and the apply of a split. Both sides then had no leader until `recover`. A membership change had the same effect.
- **Cause.** A blocked replica applied the entry without its records. That changed its generation, so it was invalid, never retried, and waited for a snapshot that nobody could send.
- **Fix.** A blocked replica postpones such an entry, and keeps voting, appending and retrying. It continues once an undamaged voter answers that it has applied the entry,
  or that it has no leader and can catch up from the blocked replica's log: Raft lets nobody campaign with an unapplied membership change.
  Invalid replicas passed the leadership back and forth until their first reports, so a damaged replica now sends one when it is elected.
- **Failed attempts.** The model check refuted a snapshot of the left side as a way past a split, and an answer from a store that has only the left side: the right side can then lose its last records.
  The absence of a damage report proves nothing either, because a store without the replica sends none.
- **Tests.** `TestReadErrorsOnAllReplicasDuringAGenerationChange`, `TestBlockedReplica…`, `TestInvalidReplicasDoNotExchangeLeadership`, `TestModelCheckWithReadErrorsOnAllNodes`.
- **Cost.** A blocked replica applies the entry one round trip later. Voters of an earlier release do not answer; it then waits for its retry, or for the removal of its damaged table.
