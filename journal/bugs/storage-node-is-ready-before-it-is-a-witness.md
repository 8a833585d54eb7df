# A new storage node was ready before it was a witness

- **Found by** an independent tester's script, once its wait for `healthy` was left out.
- **Symptom.** For about a second, only the former witnesses counted. If most of them failed then, the cluster stopped, and a decommission blamed a lagging archive.
- **Cause.** The readiness probe did not wait for the change of the witness set. Nothing counts as archived without a serving quorum, and the decommission reported only that consequence.
- **Fix.** The probe fails until a finished change has added the node's witness ID. It does not wait if the set is full, the node is leaving or abstains, or the cluster has version 4.
  Without a serving quorum, a decommission names the witnesses that do not answer.
- **Rejected.** A timeout. A rollout would then go on to stop the former witnesses just when the set cannot change.
- **Cost.** A new storage node is ready up to a second later. While the set cannot change, it gets no requests from a load balancer, and neither does a node that has lost its `state-dir`.
- **Test.** `TestStorageNodeIsReadyOnlyAsAWitness`, `TestWitnessAwaitsAdmissionUntilAFinishedChangeHasAddedItOrTheSetIsFull` and `TestDecommissionWithoutAServingQuorumNamesTheWitnesses`.
