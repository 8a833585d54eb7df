# Decommissioned witnesses proved an old image

- **Found by** reading, in an independent check of the replication core. The simulation reproduced it; it was not run on processes.
- **Symptom.** All witnesses of a stopped metadata node were decommissioned and stopped. The node returned and acknowledged a write. Then the former witnesses started again, and the node
  started from an image of its earlier shutdown. It skipped restart recovery, and elected a replica without that write.
- **Cause.** A boot does not wait for decommissioned witnesses, so they keep an entry that no later one replaces.
- **Fix.** A witness names the witnesses of the entry that its last contacts omit. If those, with one restored witness, would suffice for a proof, confirmations prove nothing, and the replicas recover.
- **Rejected at first.** Waiting for the decommissioned witnesses would keep the node from voting after every replacement of the storage tier. A flag that a witness stores at its own decommission misses the dead ones.
- **Tests.** `TestDecommissionedWitnessesProveNoImage`, `TestBootResponseNamesDecommissionedWitnesses`.
- **Cost.** A node that was down while that many witnesses were decommissioned recovers its replicas, also if they still run.
- **That fix was incomplete,** as a lead from reading suspected and the model check showed. Witnesses that had not restarted were exempt, although a partition can hide a boot on another host from them.
  And the remaining witnesses have a smaller majority: after 2 of 5 have left, a boot needs only 2. A proof must now also hold in every majority of the remaining ones:
  `TestModelCheckProvesNoImageAfterKnownDecommissions`. A restart soon after a decommission can thus need one more running witness to skip recovery.
- **No confirming witness may know of the decommissions.** That takes a majority of the witnesses that is partitioned, is decommissioned and keeps running, a boot on another host, and an old image on the former host
  that reaches only them. The image sees what a restarted node sees while a minority of the storage nodes is down, and that node must vote if its range has lost another replica. So only the later boot can prevent it.

From cluster version 5, [the explicit witness set](../decisions/witness-set.md) closes that.

## At cluster version 4

- **Fix.** The option that was rejected above: a boot waits for a majority of the witnesses that its record names, decommissioned or not, and a running one keeps naming them. `--destroyed-storage-nodes` ends the wait.
  That deletes the separate count of version 4. `upgrade finalize` refuses meanwhile, because the first set would forget those witnesses.
- **Cost.** The statement is needed if half or more of a metadata node's witnesses leave before it has registered at their successors. Replacing storage nodes one at a time, while the metadata nodes run, needs none.
- **Tests.** `TestModelCheckProvesNoImageAfterUnknownDecommissions`, `TestUnreplacedWitnessesBlockTheFinalization`. `TestDecommissionedWitnessesProveNoImage` now requires the wait, and makes the statement.
  The model of known decommissions now gives the later boot the former rule explicitly, and requires that it writes.
  One run on processes replaced 2 of 3 storage nodes of an upgraded cluster while a metadata node was stopped. That node waited, the finalization refused, and the command that it printed ended both.
- **What remains.** A later boot by the previous release does not wait, and erases the names of the former witnesses. Nothing that the image can reach then differs from an ordinary restart, so no later release can refuse it.

## A metadata node that the finalization has skipped

- **Found by** an independent tester, who checked whether this case, which the manual listed as a limit, is unavoidable. It is not, and it needs no decommission: in the model, a store names 3 witnesses and is down while the cluster
  grows to 7, and 2 of the 3 miss the first set. Its next boot registers at the other 5, and the 2 confirm its image. With only 1 that misses the set, the image learns of it.
- **A first design fails on paper.** A boot could wait until a majority of its former witnesses has answered with a set. But only a controller hands out the set, so a power loss during the first change would block every boot.
- **Fix.** The record keeps the former list beside the set, in a new field. A boot registers only after a majority of that list has synced it, has shown a set, or is named as destroyed, and then drops the list.
  Earlier releases ignore that field, so it needs no cluster version.
- **Cost.** Such a node waits if half of its former witnesses are away, until they return or `--destroyed-storage-nodes` names them. That also applies to a store that stops between its first number and a new cluster's first set.
- **Rejected.** Refusing `--skip-absent-nodes` for metadata nodes removes the only way to finalize without one. Ignoring the set until the boot has registered by the former rules also hides it from an image.
- **Not reproduced.** A node that has just started reports no unreplaced witnesses until it has the controller's list. On processes, 81 finalizations around 4 starts were all refused.
- **Tests.** `TestModelCheckProvesNoImageOfAStoreThatMissedTheFirstSet`, `TestStoreThatMissedTheFirstSetAwaitsItsFormerWitnessesUnlessTheyAreDestroyed`.
