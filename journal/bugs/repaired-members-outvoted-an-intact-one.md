# A recall dropped parts after two truncated members were repaired

**Found by** an independent tester of [the previous fix](damaged-members-outvoted-an-intact-one.md), before delegation was released.

**Symptom.** Two member files with delegated parts were truncated, and the third node was paused for 25 s. After 10 s, ListParts omitted 2 of 5 acknowledged parts, and the completion got `InvalidPart`.

**Cause.** The first recall was refused, because both members had lost records. The planner then compared them with each other, which ended that report. The next recall counted them as read.

**Fix.** A member that has lost records since its node started names all indexes as damaged, also after a repair. After a restart it cannot be told from an old image, which the quorum of a recall allows for.

**Rejected.** Withholding the confirmation of a repair while a member is unreachable. The volume would be repaired again and again until that node returns.

**Cost.** With another disk unread, a recall does not count such a member even if its source was complete. It waits for at most `repair-delay`.

**Test.** `TestRepairedMemberCannotProveThatADelegatedShardWasNeverStored`.
