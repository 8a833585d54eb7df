# `recover` waits for a decommissioned metadata node

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** It demands `--skip-absent-nodes` for a node that holds no write, if a storage node still has its address in `join`.

**Cause.** Nodes report their `join` addresses as metadata nodes, and `recover` waits for each.

**Test.** `TestKnownIssueRecoveryWaitsForADecommissionedJoinNode`.
