# Decommissioned witnesses proved an old image

- **Found by** reading, in an independent check of the replication core. The simulation reproduced it; it was not run on processes.
- **Symptom.** All witnesses of a stopped metadata node were decommissioned and stopped. The node returned and acknowledged a write. Then the former witnesses started again, and the node
  started from an image of its earlier shutdown. It skipped restart recovery, and elected a replica without that write.
- **Cause.** A boot does not wait for decommissioned witnesses, so they keep an entry that no later one replaces.
- **Fix.** A witness names the witnesses of the entry that its last contacts omit. If those, with one restored witness, would suffice for a proof, confirmations prove nothing, and the replicas recover.
- **Rejected.** Waiting for the decommissioned witnesses would keep the node from voting after every replacement of the storage tier. A flag that a witness stores at its own decommission misses the dead ones.
- **Tests.** `TestDecommissionedWitnessesProveNoImage`, `TestBootResponseNamesDecommissionedWitnesses`.
- **Cost.** A node that was down while that many witnesses were decommissioned recovers its replicas, also if they still run. With a mark, a majority that has run since its last boot still proves it.
- **Limits.** That last rule trusts witnesses that were only partitioned from a later boot on another host. Witnesses that all failed at once know of no departure, but those must be named as destroyed.
