# A volume without any disk blocked stops, and keeps the status critical

**Found by** an independent check of the storage tier.

**Symptom.** All three holders of a volume restarted with empty disks. `status` stayed critical without naming a volume, even if the volume was empty,
and `safe-to-stop` failed on those nodes, also after their decommission.

**Cause.** Without a member, no repair or sweep runs, and only archive volumes are retired. The stop check counted members on disks that the node no longer had.

**Fix.** The stop check ignores a volume whose nodes all run without its recorded and unchecked disks, unless former members are about to restore it.
`data_unavailable` names the volume.

**Cost.** While a volume is unavailable, a status visits the members of the lost disks.

**Failed attempt.** Reported as the blocking cause, the volume made every decommission look blocked. It has its own field.

**Open.** The status stays critical. Only shard headers lead from a volume to the owners of its chunks, and they are gone. Proving that nothing references the volume
needs a scan of every range after its commit floor has passed the loss. The last known member size is no proof: it is held in memory, and can predate writes.
Retiring the record without a proof would report lost versions as healthy, and let the drop of a returning former member delete the last copy.

**Tests.** `TestVolumeWithoutAnyDiskIsNamedAndBlocksNoStop`, `TestKnownIssueEmptyVolumeWithoutAnyDiskStaysUnavailable`.

## After a decommission and a change of controller

**Found by** an independent check of that fix.

**Symptom.** One of the three nodes was decommissioned and stopped. After a rolling restart of the metadata nodes, the other two failed `safe-to-stop`,
their decommission did not finish, and `status` no longer named the volume.

**Cause.** Only a heartbeat of the current term marks a disk as lost, and the stopped node sent none.

**Fix.** The stop check, the removal check and `status` count the disks of a decommissioned node without such a heartbeat as lost. It has passed the removal check already.
Repair decisions are unchanged, and a former member still blocks the removal of its node. No cost is known.

**Open.** In that state a returning former member with the last copy is kept, but not put back into the record until the decommissioned node starts. Real processes show it without a change of controller too.

**Failed attempt.** With `isPermanentlyLost` in `listFormerMemberRepairs`, the repair starts, but the worker refuses it: "none of the 3 members answers, and 1 are unreachable".
The request cannot tell the worker that an offline slot will not return. A fix needs a field for that, set only for decommissioned nodes: an unregistered one may still have its disk.

**Tests.** `TestVolumeWithoutAnyDiskBlocksNoStopAfterADecommissionAndAFailover`, `TestKnownIssueStoppedDecommissionedNodeKeepsAFormerMemberUnused`.

## After the decommissioned node is unregistered

**Found by** an independent check of the second fix, on real processes.

**Symptom.** A new host took the decommissioned node's name at another address, and the metadata nodes restarted. In 2 of 2 runs, the other two nodes failed `safe-to-stop` for the 40 s observed,
and a decommission did not finish in 25 s. With a new name, neither was blocked.

**Cause**, from reading. `isPermanentlyLost` needs the decommissioned state, which only a registered node has. `runNodeMaintenance` also unregisters a decommissioned node after an hour of silence,
so any later change of controller should have the same effect. That case was not run.

**Fix.** The disks of an unregistered node without a report in this term count as lost too. Only the stop check, the removal check and `status` use that. They release only nodes that run
without their own recorded disks, and a former member still blocks the removal of its node.

**Cost.** A node can be unregistered without a decommission, for example when another host takes its name. If it has the last disk of a volume, `status` reports all disks as lost until it returns.
The record keeps that member.

**Test.** `TestVolumeWithoutAnyDiskBlocksNoStopAfterANodeIsUnregistered`.
