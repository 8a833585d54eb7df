# A bad block or a hung write of a disk is mishandled

**Found by** an independent tester. **Open:** no fix has been tried.

## One bad block after a power loss keeps a volume degraded

**Symptom.** If the last block of a member is unreadable after all nodes have lost power, its volume stays degraded and `safe-to-stop` fails, although every version is readable.

**Cause.** The unread records might be the last copy of a quarantined chunk, and the member is not moved to another disk.

**Test.** `TestKnownIssueUnreadableTrailerKeepsAQuarantinedVolumeDegraded`.

## A failed disk is unlocked while a write to it hangs

**Symptom.** A second process with the same `advertise` address can open the disk while a write of the first is pending. No damage has been shown.

**Cause.** The directory lock is released at the failure, before the files are closed.

**Test.** `TestKnownIssueFailedDiskIsUnlockedDuringAHungWrite`.
