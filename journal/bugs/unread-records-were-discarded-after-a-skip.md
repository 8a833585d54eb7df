# Three more ways to discard records that a read error had hidden

**Found by** a review of every place that deletes a shard, drops a member or replaces a file. Each was shown by a test, not on a running cluster.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two new members skip a chunk for a read error. Then its holder's index page fails too, and its repair discards the last copy. | The new members have no trace of the chunk, and counted as a whole majority. | After a skip, no majority counts, and the record keeps the skip while a member has unread records. A refused discard no longer counts as a skip. | `TestSkippedChunkThatReadErrorsHideLaterIsKept`, `TestUnreadRecordIsDiscardedOnceACompleteMemberAnswers` |
| A rewrite meets an unreadable index page and header, and replaces the file without that record. | Damage was checked only before the copy, which then equaled the reduced index. | It is checked before the rename too. | `TestRewriteKeepsARecordThatItsOwnScanHasLost` |
| On a full disk, a former file replaces a member that has unread blocks. | Only the listed shards were compared. | Unread blocks prevent it. | `TestFormerFileReplacesNoMemberWithUnreadRecords` |

**Cost.** If a volume has skipped a chunk, no member is known to be complete, and a member's read errors are permanent, the volume is degraded until that disk is replaced.
