# Two old images outvote a record that a read error hides

**Found by** an independent check of the fixes for read errors. It is open.

**Symptom.** Two of three storage nodes return as old images. The third restarts, and one block fails its reads for 15 s. The locked version in that block is lost, and `status` is healthy.

**Cause.** The load drops the record, so no listing shows its read error. `hasWholeMajority` then lets the repair write a footer without it, because an old image knows of no loss.

**Fixes to try.**

| Option | Drawback |
|---|---|
| Trust only members that are known to be complete | After a restart of all nodes, one permanent read error keeps the volume degraded until that disk is replaced |
| Count no member that lacks a referenced chunk | It misses a chunk that is the only difference |
| Trust a majority only after the errors have lasted for hours | It needs a durable start time |

**Test.** `TestKnownIssueOldMajorityOutvotesAnUnreadRecord`.
