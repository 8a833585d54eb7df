# A promotion continues after it has found a loss

**Found by** an independent tester, by reading. It was not shown on real processes.

**Symptom.** A range of the secondary loses its last writes just after the first check of a promotion, or a release in progress hides the loss from that check. The second check finds it, and makes the link incomplete.
The next run skips the check, because the link is incomplete already, and the bucket becomes primary. The command succeeds without `--accept-incomplete`.

**Cause.** That option is not stored, and the promotion has taken its epoch by then.

**Fix.** From cluster version 6, a promotion without that option first takes the role `promoting` in its former epoch, which stops the releases. It waits until every range is archived, and then compares the counts.
After a loss or a recovery, the bucket is an incomplete secondary again. Otherwise it takes the epoch. The command repeats itself, so a planned promotion waits for the scan, and a forced one asks for the option.
A planned promotion also reads its final cut again once that is archived, because no count shows that all ranges have returned to an earlier cut together.

**Rejected.** Storing the option, and returning to the role of a secondary in the new epoch, would make the peer follow the incomplete bucket, or fence it.
The model of two sites needed no new state: the peer sees no new epoch, so a pending promotion is a secondary that does not pull.

**Cost.** One more change of the bucket, and a wait for the archive of its ranges.

**Test.** `TestPromotionTakesItsEpochOnlyIfTheBucketIsStillComplete`.
