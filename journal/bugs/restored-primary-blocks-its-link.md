# A restored primary blocked its link with a key that it wrote again

- **Found by** an independent tester of [the fix for a restored primary](restored-primary-skipped-later-writes.md).
- **Symptom.** All disks of a primary were restored from images of a clean stop. A key had 40 versions in the lost history, and got 20 more afterward. The link stayed `blocked` with "other content under that version ID", and the secondary got none of the 20. `site wait` failed, as it should.
- **Cause.** The restored range issued its sequences again. The tags of the two versions differ, but the record of a version is stored under its key and sequence, so the secondary cannot hold both.
  For the same reason a lost version with a higher sequence stayed the current one at the secondary, although the primary had written the key later.
- **Fix.** From cluster version 6, a write to a linked bucket first raises the sequence of its range to 4,000 for each second since 2020. A restore cannot take the wall time back.
- **Wrong guess.** The time alone is not enough. A resumption skips 2^24 sequences, which are 70 minutes, so both histories of an image from a power loss would again count from the same number. The range now counts its resumptions, and adds their skips.
- **Rejected.** Replacing the secondary's version would erase the only copy of an acknowledged write, and let a compromised primary bypass a lock. Moving it to a free sequence changes its version ID.
  Adding the elapsed time to the sequence lets a busy lost history overlap the new one for hours. Raising the sequence at each start misses a restored snapshot of running machines, and delays every start until there is a cluster time.
- **Cost.** The sequences of such a range take about 3 bytes more where they are stored as varints.
- **What remains.** The link still blocks, with its reason, if a lost version has exactly the sequence of a new one of its key. That needs a sequence that was ahead of the time: wrong clocks, over 2,000 writes per second in one range,
  or a power loss within the lost history and a restore in the 70 minutes after its last write. In the last case, the two writes must fall on the same 250 microseconds, and a lost version can stay current until it is pruned.
- **Tests.** `TestRestoredPrimaryIssuesHigherSequencesThanItsLostHistory`, `TestKeyThatARestoredPrimaryWritesAgainIsCurrentAtItsSecondary`, and for the refusal `TestVersionWithTheSequenceOfAnotherBlocksTheLink`.
