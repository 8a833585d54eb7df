# Replica repair kept choosing an unusable node, and never replaced one

**Found by** an independent check of the replication core.

**Symptom.** A metadata node that sent heartbeats, but accepted no connections or had a hung disk, was the target of every repair, so the replicas of a dead node were not replaced.
Its own replicas were never replaced either.

**Cause.** The planner judged nodes by their heartbeats alone. It ranked the emptiest first, preferred one with a learner, and remembered failures only per range. A snapshot request had no timeout.

**Fix.** Leaders report the stores that do not answer them or announce a stalled disk. Such a replica counts as dead after the replacement delay. A store that is reported so, cannot vote,
or was the target of a failed move is chosen last, and a slow one after the other healthy ones. A move gives up on a disk that has been stalled for 10 s, and a snapshot request after a minute. `status` reports `nodes_unreachable`.

**Rejected.** Replacing every replica that has lagged for the delay: under overload that would add snapshots to a cluster that is already behind.

**Tests.** `TestRepairAvoidsATargetThatFails`, `TestRepairChoosesASlowStoreLast`, `TestReplicasOfALiveNodeThatLeadersCannotUseAreReplaced`, `TestMoveToAStalledDiskFails`.

**Cost.** After its repair, a node may wait a minute for replicas. Leaders of earlier releases report no failed stores.
