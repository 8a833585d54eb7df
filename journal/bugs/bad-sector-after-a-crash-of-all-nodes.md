# One bad sector after a crash of all storage nodes kept a volume degraded

**Found by** an independent check of the storage tier.

**Symptom.** All storage nodes are killed during a write, and one block of a member is unreadable afterwards. The volume stays degraded, which blocks `safe-to-stop` and `disk drain`. `status` names the wrong node.

**Cause.** No member was known to be complete, and the skipped write kept a majority from counting. [A majority is no proof](old-majority-outvotes-an-unread-record.md), so nothing showed that the block held no last copy.

**Fix.** The file's last trailer has the digest of all its chunk IDs. If repair brings the index back to that digest, and every shard is readable, the unread blocks are redundant.
A batch that is written beside unread blocks has a reduced digest, so it stores the complement of the footer offset, and proves nothing. Without that mark, a test lost a record.
Earlier releases take such an offset for no footer, and scan the file. `status` names the disk.

**Cost.** One read of the member. There is no proof if the last trailer is unreadable, the member gains or loses other chunks meanwhile, or its node restarts during the repair.
Without a complete member, the volume is then degraded until the disk is replaced.

**Tests.** `TestBadSectorIsRebuiltAfterACrashOfAllNodes`, `TestTrailerProvesThatRestoredRecordsWereAllThatWasUnread`.
`TestKnownIssueUnreadableTrailerKeepsAVolumeDegraded` shows the cost.

**The first test failed under load,** for two reasons in the test code.

- It took the bytes of its bad sector from the restarted node, which rewrites the file after a second. No read failed then: 30 of 152 runs on contended cores.
- The test listener closed a connection that a running node had not accepted within 200 ms. A 2+1 volume then lacks a source, and the repair skips, as it did in CI.
  That is inferred: the late accepts were reproduced, the skip was not. The listener now closes connections only for a stopped node.
