# A kept unreadable block hid further damage of its member

**Found by** an independent tester of the fix for [a bad block after a power loss](bad-blocks-and-hung-writes-of-a-disk.md).

**Symptom.** A member kept an unreadable last block for a quarantine. Its shards were then damaged, or its file was removed, and reads found that.
For up to 30 s, or longer behind other tasks, the cluster stayed healthy, the other holders were safe to stop, and nothing was repaired.

**Cause.** Such a member is always in its heartbeat's list of damaged members, so the planner ignored that entry, whatever it stood for.

**Fix.** The heartbeat also lists the members whose only damage is those blocks. The planner ignores an entry only while it is in both lists.

**Rejected.** Leaving those members out of the first list: an earlier controller, or one that has not proven the member, needs the entry.

**Cost.** One more field in the heartbeat, which is empty on an intact disk.

**Tests.** `TestFurtherDamageOfAMemberWithKeptUnreadBlocksCountsAtOnce`, `TestHeartbeatTellsAnUnreadableLastBlockFromFurtherDamage`.
