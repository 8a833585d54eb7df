# A critical metadata disk took a failed link for a failed peer

- **Found by** an independent check of the fixes for full metadata disks. It was a regression of [one of them](full-followers-ran-out-of-space.md).
- **Symptom.** One of three disks was critical, and its node lost the link to one peer. Half of the PUTs got `InsufficientStorage`, although the other two nodes had space and reached each other.
- **Cause.** The critical store judged liveness only by its own links, and the leader that it still reached obeyed its refusal.
- **Fix.** A Raft batch to a full store lists the sender's live peers with space. An unresponsive replica counts if another replica of the range lists it.
- **Rejected.** A leader that checks only its own range's quorum would fill a disk that another range needs, and `writes_failing` would be wrong.
- **Test.** `TestCriticalStoreCountsAPeerThatAnotherReplicaReaches`.
- **Cost.** An optional protocol field with 8 bytes per peer, only in batches to full stores. No logged command changes.
