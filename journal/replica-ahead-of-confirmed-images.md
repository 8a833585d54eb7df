# A replica that is ahead of confirmed images never catches up

- **Found by** a run of the test suite. `TestRestoredMajorityOfSomeRangesRefusesAfterConfirmation` never became healthy in about 5% of its runs on a loaded machine.
- **Cause.** The simulation scrubs every 10 s. A scrub's entry raises no mark, so in an idle range two confirmed images elected a leader that lacked it. The third replica had committed it,
  and ignores an append that contradicts a committed entry. That refusal is deliberate, but `status` only says that the replica is catching up.
- **Open.** No fix was tried. Replacing that replica is safe only if its additional entries changed no state.
- **The test** assumes that the images elect nobody, so it now sets a long scrub interval. Its assertions are unchanged, and it passed 240 of 240 runs under the same load.
  `TestKnownIssueReplicaAheadOfConfirmedImagesNeverCatchesUp` shows the symptom, with a write whose mark is lost in place of the scrub.
