# `recover` waited for a decommissioned metadata node

- **Found by** a code review, and reproduced by an independent tester.
- **Symptom.** It demanded `--skip-absent-nodes` for a node that held no write, if a storage node still had its address in `join`.
- **Cause.** Nodes report their `join` addresses as metadata nodes, and `recover` waited for each. A decommissioned node that had run until the loss counted too.
- **Fix.** It still asks all of them. It waits only for those that the command's own `--join`, a range or some node's last controller names, unless no storage node has such a list.
- **Rejected.** Omitting `join` from the descriptions. It is how a command that knows only a storage node finds replaced metadata nodes.
- **Test.** `TestRecoveryWaitsOnlyForRegisteredMetadataNodes`.
