# A bad block keeps a volume degraded

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** If the last block of a member is unreadable after all nodes have lost power, its volume stays degraded and `safe-to-stop` fails, although every version is readable.

**Cause.** The unread records might be the last copy of a quarantined chunk, and the member is not moved to another disk.

**Test.** `TestKnownIssueUnreadableTrailerKeepsAQuarantinedVolumeDegraded`.
