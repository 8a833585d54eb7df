# A failover before `upgrade finalize` forgot missing chunks

**Found by** an independent tester, from a lead in this journal.

**Symptom.** At cluster version 4, a scan found that all members lacked referenced chunks. After a change of controller, `status` was healthy.

**Cause.** No record of that version can name refuted slots, and the nodes still held the comparisons that the next term inherits. A failed write of the record had the same effect at version 5, until the next scan.

**Fix.** For each refutation that no record has, the planner withdraws the disk's comparison at its node before the scan's result takes effect. If that fails, the scan proves no member of the volume.

**Rejected.** Inheriting no comparison before finalization. Every failover would then compare all volumes.

**Cost.** The next term compares all members of those disks again.

**Test.** `TestRefutedMembersStayDegradedAfterAFailoverBeforeFinalization`.
