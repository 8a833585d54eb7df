# An object stayed unreadable for two minutes after read errors had ended

**Found by** an independent check of the storage tier.

**Symptom.** Three member files of a 4+3 volume were truncated, and a fourth was renamed to `*.unreadable` during read errors. GETs failed for 119 s after the errors ended.

**Cause.** Only the repair of a member reads its file again. Heals that have skipped chunks alternate, one per 30 s, so each of the four ran every 120 s.

**Fix.** A repair reports whether any member has unread records. The planner then divides the delay by the number of incomplete slots. The same case now takes 30 s.

**Cost.** While read errors last, such a volume gets one heal per incomplete slot every 30 s. Workers of the previous release keep the former rate.

**Rejected on paper.** That rate for all volumes would multiply the listings of permanently damaged ones. Rereading the other members in each repair would make it wait for a remote file copy, which has no timeout.

**Tests.** `TestEverySlotIsHealedOncePerDelayWhileRecordsAreUnread`, `TestRepairReportsTheUnreadRecordsOfAnotherMember`.

## Beside a blocked replacement

**Found by** an independent check of that fix.

**Symptom.** At 4+3 on 8 nodes, two holders stayed down, one had a truncated file, and a fourth had read errors. GETs failed for 95 to 96 s after the errors ended, in 3 runs.
With 11 nodes, where both replacements have a target, it took 29 s. In the simulator the member was reread 4 times in 10 minutes instead of 20.

**Cause.** In `planAction` a due heal also waited for `v.retryAt`, the backoff of the blocked replacement, and for its turn in `failureCount % len(repairs)`.

**Fix.** While repairs report unread records, a due heal also runs during the volume's backoff. If it still finds them, it changes neither that backoff nor the turn of the other repairs,
which go first when due. A heal that fails ends the exception until a repair succeeds. These heals are at least `damageReportLag` apart, because a damage report extends the backoff
by that time after each. The same case takes 28 s in 2 runs, against 96 s without the fix.

**Cost.** Such a volume gets as many heals as one without a blocked replacement. They no longer reset the backoff, so two failing replacements get 10 attempts each in 10 simulated minutes, instead of 20.
A disk that comes online still ends the backoff.

**Tests.** `TestBlockedReplacementDoesNotDelayAReread`, `TestRereadsKeepTheRetryRateOfFailingReplacements`, `TestFailedRereadsBackOff`.
