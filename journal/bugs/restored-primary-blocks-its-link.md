# A restored primary blocks its link with a key that it writes again (open)

- **Found by** an independent tester of [the fix for a restored primary](restored-primary-skipped-later-writes.md).
- **Symptom.** All disks of a primary were restored from images of a clean stop. A key had 40 versions in the lost history, and got 20 more afterward. The link stayed `blocked` with "other content under that version ID", and the secondary got none of the 20. `site wait` failed, as it should.
- **Cause.** The restored range issues its sequences again. The tags of the two versions differ, but the record of a version is stored under its key and sequence, so the secondary cannot hold both.
  For the same reason a lost version with a higher sequence stays the current one at the secondary, as an `absent` version, although the primary has written the key later.
- **Considered, not built.** Replacing the secondary's version would erase the only copy of an acknowledged write, and let a compromised primary bypass a lock. Moving it to a free sequence changes its version ID.
  A primary cannot raise its sequences in time, because nothing tells it of the restore before its first write. Sequences that follow the wall time would, but change the effect of every logged write.
- **Test.** `TestKnownIssueRepeatedSequenceOfARestoredPrimaryBlocksTheLink`.
