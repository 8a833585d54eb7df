# A promotion continues after it has found a loss

**Found by** an independent tester, by reading. It was not shown on real processes.

**Symptom.** A range of the secondary loses its last writes just after the first check of a promotion, or a release in progress hides the loss from that check. The second check finds it, and makes the link incomplete.
The next run skips the check, because the link is incomplete already, and the bucket becomes primary. The command succeeds without `--accept-incomplete`.

**Cause.** That option is not stored, and the promotion has taken its epoch by then.

**Open.** No fix was tried. One would store the option, and return the bucket to the role of a secondary without it. That changes the order of the epochs, so it needs the model of two sites first.

**Test.** `TestKnownIssuePromotionContinuesAfterItHasFoundALoss` runs the last step for a planned promotion whose link has become incomplete.
