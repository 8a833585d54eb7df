# A recall dropped a part whose only intact copy was briefly away

**Found by** an independent tester of upload delegation, before that was released.

**Symptom.** One block of a delegated part was damaged on two of three disks, and the third node was paused for 8 s. ListParts answered without the part, and the completion got `InvalidPart`
although the node had returned. Committed parts survive the same faults.

**Cause.** A member that found a damaged shard only withdrew its claim to a full history. The recall then counted it as read, like a disk that had never been sent the shard, and two such disks are a quorum.

**Fix.** A member names the indexes of its damaged shards, or all indexes if it has lost records. It counts as read only if other members have supplied those shards, or every disk has been read.

**Rejected on paper.** Treating any damaged member as failed. One damaged copy, one intact copy and one dead node would then block the upload, although the recall has the shard.

**Cost.** With an unread disk, a recall that depends on a damaged member waits, at most for `repair-delay`.

**Test.** `TestDamagedMembersDoNotOutvoteAnAbsentOne`.
