# The upgrade of a secondary made it "complete" without the versions of an imported bucket

**Found** by an independent tester of the upgrade. An imported bucket was linked to a site of cluster version 5, whose link said "upgrade this site". During that rolling upgrade the link became `following`,
and `site wait` exited with 0. Afterward the secondary had none of 18 locked versions, and its replicas differed. With only one upgraded metadata node, it had the versions under other IDs.

**Cause.** A page has its changes as bytes, which the [gate](../decisions/cluster-version-gate.md) cannot see. The controller checked them against the schema of its own build, and not that of the cluster version.
So an upgraded controller logged changes with a foreign ID. Replicas of the previous release ignored that field and stored the version, and those of this release rejected it. A leader of the previous release reported success.

**Fix.** The changes pass a gate of their own before they enter the inbox. Until `upgrade finalize`, the link is blocked and names that command.

**Rejected.** Making this release ignore the field below cluster version 6 would keep the replicas equal, but store the versions under IDs that no catalog has.

**The same mistake elsewhere.** The other encoded messages in commands are cursors and progress records, which apply does not decode, or are sent only at cluster version 6.

**Cost.** None.

**Test.** `TestNoCommandHasAChangeOfALaterClusterVersion`.
