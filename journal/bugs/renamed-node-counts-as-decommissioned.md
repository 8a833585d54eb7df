# A renamed node counts as decommissioned

**Found by** an independent check of the operator's tools. A storage node restarted under another name while `node decommission` waited. The command exited with 0, and the node stayed active with its data.

**Cause.** `GetNodeProgress` reports an unlisted name as decommissioned, because the controller forgets a decommissioned node once it has stopped.

**Open.** No fix was attempted. The command could fail if another name holds the address, but a replacement can also take it between two polls. `TestKnownIssueRenamedNodeCountsAsDecommissioned` shows it with a mock controller.

**Closed later** by the rule in [permanent-node-ids.md](../decisions/permanent-node-ids.md), whose tests replace those named here.
