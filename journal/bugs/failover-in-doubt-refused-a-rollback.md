# A failover on slow disks made `bucket rollback --to` refuse

**Found by** an independent tester, with 80 ms of delay for 75 s, and then by `TestBucketRollback` in a run of CI on a saturated disk.

**Symptom.** After a change of controller, `--to` refused every earlier time as preceding "the last stop of the cluster or step of its time". The two periods overlapped by 50 ms.

**Cause.** [The fix for a failover that moved the time back](failover-moved-the-time-back.md) ends the period when the new controller's time is in doubt. A rollback crosses no end of a period,
because no node has measured a stop. But nodes have measured a failover, to within that doubt.

**Wrong guess.** It was first accepted as the price of that fix. An operator needs a rollback most after an incident, which is also when controllers change.

**Fix.** From cluster version 6 such a period is marked. A rollback crosses it, and widens its interval by the overlap, so only changes within the doubt are `uncertain`. Joining two periods clears the mark.

**Rejected on paper.** Recognizing such a period without a new field, by a small step back that no command has caused. Samples of older formats and of recoveries can look the same.

**Cost.** One field. Before `upgrade finalize` the refusal remains.

**Test.** `TestOperatorTimeIsLocatedAcrossAFailoverInDoubt`.
