# A command gave up on metadata nodes that were starting

**Found by** one failure of `TestOlderReleaseIsUpgradedOnlyThroughAFullStop` in a whole run of the tests.

**Symptom.** `upgrade finalize`, run right after the start of all nodes, failed with "cannot reach the metadata nodes", and "does not serve method 3" for each.

**Cause.** A command waited 3 s for a metadata node. The three nodes were listening, but took longer than that to start on the loaded machine. Why they took so long was not traced.

**Fix.** If a node has answered without serving, the command waits 8 s more. Nodes that do not answer still fail it after 3 s.

**Cost.** A `--join` that names only storage nodes now fails after 11 s instead of 3.

**Test.** `TestCommandWaitsLongerForAStartingNodeThanForAnAbsentOne`.
