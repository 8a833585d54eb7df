# Two old images outvoted a record that a read error hid

**Found by** an independent check of the fixes for read errors. A search for the same mistake found the second form.

**Symptom.** Two of three storage nodes return as old images. The third restarts, and its reads fail for some seconds. The locked version that only it has is lost, and `status` is healthy.
In the second form, the current disk is first missing until the volume is healthy, and then returns with read errors. Both were shown on real processes, and pass there now.

**Cause.** The load drops an unreadable record, so no listing shows it. A majority without a known loss then counted as proof that the record was redundant, but an old image knows of no loss.
In the second form, the old images became "complete" by a comparison that omitted the missing disk, and nothing remembered that.

**Fix.** Repair still restores every readable chunk, but discards unread records only if another member is known to be complete. Until then no comparison makes a member complete, and `status` names the disk.
From cluster version 4, `uncompared_disk_ids` in the volume record lists the disks that were given up without such a member. It does not degrade the volume, but their unread records are never discarded.

**Rejected.**

| Option | Drawback |
|---|---|
| Count no member that lacks a referenced chunk | It misses a chunk that is the only difference |
| Trust a majority after the errors have lasted for hours | A cable or an enclosure can be repaired later than that |

**Cost.** If read errors hide records permanently, and all members of the volume have restarted since its last comparison, the volume is degraded until that disk is replaced,
unless [the file's trailer](bad-sector-after-a-crash-of-all-nodes.md) proves them redundant. It serves, and has all its readable chunks on every member.
A disk that fails across such a restart costs one more write of each of its volume records, and 8 bytes in each.

**Tests.** `TestOldMajorityDoesNotOutvoteAnUnreadRecord`, `TestMissingDiskThatReturnsKeepsItsUnreadRecord`, `TestReplacedDiskThatReturnsKeepsItsUnreadRecord`.
Two tests required a discard by majority. `TestUnreadRecordIsDiscardedOnceACompleteMemberAnswers` now has a complete member, and `TestMemberThatStaysUnreadableMovesToAnotherDisk` runs with and without one.
