# A repair was blocked by Conflict after read errors had ended

**Found by** an independent check with disk faults, as a lead: a volume was `blocked: Conflict` 35 s after the errors. It did not repeat on a cluster; the cause comes from the code.

**Cause.** A drop that restores chunks raises the record's generation, and then fails if it must keep its member. The planner did not reload the record,
so its next repair conflicted and waited for another backoff of up to 30 s.

**Fix.** The planner reloads the record after a failed drop, as after a failed repair.

**Cost.** One read of a record per failed drop.

**Test.** `TestRepairDoesNotConflictWithTheRecordOfAFailedDrop`.
