# Full followers ran out of space, and stopped the cluster

- **Found by** an independent check of request histories.
- **Symptom.** One of three metadata disks had 300 MiB more space. No PUT was refused, the other two nodes reached 0 bytes and exited, and reads failed too.
- **Cause.** Only a leader's own disk refused new data, and the planner moved every leadership to the disk with space.
- **Fix.** Stores announce a full disk in their Raft batches. A full store with a range that has no quorum of voters with space also announces that it refuses new data, and every leader with a replica
  on it obeys. A failed peer counts as having space until the disk is critical (98%, or 208 MiB free), so that a restart interrupts no writes. `writes_failing` counts these ranges.
- **Rejected.** Refusing at any full replica lets one disk stop writes. A quorum per range is not enough: with four nodes, two full ones each keep filling through the ranges that they do not share.
  Pausing replication to a full follower would acknowledge writes with fewer copies, and its catch-up needs the space anyway.
- **Tests.** `TestRangeRefusesNewDataWithoutAQuorumThatHasSpace`, `TestCriticalStoreRefusesNewDataWhileItsPeerIsDown`, `TestFullStoreThatAQuorumNeedsRefusesNewDataInAllItsRanges`, `TestFollowerThatRefusesNewDataIsReported`.
- **Cost.** Writes are refused earlier, also in ranges with a single full replica. Three optional protocol fields; a node of an earlier release counts as having space.
  A full store that no quorum needs still fills, and exits, unless its replicas can move.
