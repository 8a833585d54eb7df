# Decommissioned witnesses proved an old image

- **Found by** reading, in an independent check of the replication core. The simulation reproduced it; it was not run on processes.
- **Symptom.** All witnesses of a stopped metadata node were decommissioned and stopped. The node returned and acknowledged a write. Then the former witnesses started again, and the node
  started from an image of its earlier shutdown. It skipped restart recovery, and elected a replica without that write.
- **Cause.** A boot does not wait for decommissioned witnesses, so they keep an entry that no later one replaces.
- **Fix.** A witness names the witnesses of the entry that its last contacts omit. If those, with one restored witness, would suffice for a proof, confirmations prove nothing, and the replicas recover.
- **Rejected.** Waiting for the decommissioned witnesses would keep the node from voting after every replacement of the storage tier. A flag that a witness stores at its own decommission misses the dead ones.
- **Tests.** `TestDecommissionedWitnessesProveNoImage`, `TestBootResponseNamesDecommissionedWitnesses`.
- **Cost.** A node that was down while that many witnesses were decommissioned recovers its replicas, also if they still run.
- **That fix was incomplete,** as a lead from reading suspected and the model check showed. Witnesses that had not restarted were exempt, although a partition can hide a boot on another host from them.
  And the remaining witnesses have a smaller majority: after 2 of 5 have left, a boot needs only 2. A proof must now also hold in every majority of the remaining ones:
  `TestModelCheckProvesNoImageAfterKnownDecommissions`. A restart soon after a decommission can thus need one more running witness to skip recovery.
- **Open: no confirming witness knows of the decommissions.** That takes a majority of the witnesses that is partitioned, is decommissioned and keeps running, a boot on another host, and an old image on the former host
  that reaches only them. The image sees what a restarted node sees while a minority of the storage nodes is down, and that node must vote if its range has lost another replica.
  Only the later boot can tell the difference, and waiting there was rejected above. `TestKnownIssueWitnessesUnawareOfTheirDecommissionProveAnImage`.

**Closed later** by [the explicit witness set](../decisions/witness-set.md).
