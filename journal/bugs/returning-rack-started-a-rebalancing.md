# A returning rack started a rebalancing in a young cluster

**Found by** [a run on 75 machines](../decisions/main-job-of-version-6.md). About 100 members were moving after a rack's return, and the end of a later partition took the rate to 40 to 60% for 6 s.

**Cause.** A cluster that is filling quickly postpones moves, unless a disk has been added. The controller counted only active disks, so one that had begun its term
while the rack was dead took their return for an addition.

**Fix.** It counts every disk that it knows, including those that only volume records name. It costs nothing.

**Not shown.** The run was not repeated, so it is unknown whether the moves caused the dip. A run without moves had none.

**Test.** `TestReturnOfANodeThatTheControllerHasNotSeenStartsNoMoves`.
