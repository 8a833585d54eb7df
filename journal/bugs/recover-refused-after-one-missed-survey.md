# `recover` refused after one missed survey

**Found by** `TestRecoveryOfSomeRanges`, once, on a loaded machine.

**Symptom.** `recover` exited with "the cluster is in contact with metadata nodes that this host cannot reach", and named a running node. Nothing was changed.

**Cause.** The node's log shows disk stalls then, and its answer to a survey waits for the installation of snapshots. The command judged absence by the last survey of its wait alone.

**Fix.** A metadata node that newly fails to answer restarts the wait, at most five times. The failure was not reproduced on real processes.

**Test.** `TestNodeThatMissesOneSurveyProlongsTheWait`.
