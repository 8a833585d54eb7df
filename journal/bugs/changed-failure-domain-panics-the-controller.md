# A changed `failure-domain` can crash the controller

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** While misplaced volumes wait for their moves, a storage node with thousands of members restarts in another domain. The controller's process can exit with `index out of range [-1]`.

**Cause.** A volume that has not been evaluated again still counts as misplaced, and has no member to move.

**Test.** `TestKnownIssueChangedFailureDomainPanicsThePlanner`.

It is a race in a real cluster, in about half of the tester's runs. The test stops the planner, and dispatches the volume before its evaluation.
