# A restored primary blocked its link with a key that it wrote again

- **Found by** an independent tester of [the fix for a restored primary](restored-primary-skipped-later-writes.md).
- **Symptom.** All disks of a primary were restored from images of a clean stop. A key had 40 versions in the lost history, and got 20 more afterward. The link stayed `blocked` with "other content under that version ID", and the secondary got none of the 20. `site wait` failed, as it should.
- **Cause.** The restored range issued its sequences again. The tags of the two versions differ, but the record of a version is stored under its key and sequence, so the secondary cannot hold both.
  For the same reason a lost version with a higher sequence stayed the current one at the secondary, although the primary had written the key later.
- **Fix.** From cluster version 6, the versions of a bucket that has had a peer take their sequences from a second counter, which is at least 4,000 for each second since 2020. A restore cannot take the wall time back.
- **Wrong guess.** The first fix raised the range's own sequence. A resumption skips 2^24 of those, which are 70 minutes, so a lost history with a restart was ahead of the restored one. The process test showed that in 1 of 12 runs, with a lost version as the current one.
  Reading then showed a worse fault: if the command that raised the sequence is lost, the resumption skips too few, and the numbers of a feed can go back.
- **Rejected.** Replacing the secondary's version would erase the only copy of an acknowledged write, and let a compromised primary bypass a lock. Moving it to a free sequence changes its version ID.
  Adding the elapsed time to the sequence lets a busy lost history overlap the new one for hours. Raising the sequence at each start misses a restored snapshot of running machines, and delays every start until there is a cluster time.
- **Cost.** Such a sequence takes about 3 bytes more where it is stored as a varint.
- **That fix was incomplete.** It missed [lost sequences that were ahead of the time](lost-version-stayed-current-at-a-secondary.md).
- **Tests.** `TestRestoredPrimaryIssuesHigherSequencesThanItsLostHistory`, `TestResumptionSkipsTheSequencesAfterALostWriteToAnIdlePrimary` and `TestKeyThatARestoredPrimaryWritesAgainIsCurrentAtItsSecondary`.
