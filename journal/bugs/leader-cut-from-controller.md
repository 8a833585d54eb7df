# A leader that was cut from the controller blocked bucket changes

**Found by** an independent check of the core.

**Symptom.** With only the link between the controller and another metadata node cut, PutBucketVersioning failed until it healed, and `status` reported `ranges_unavailable` for ranges that served.

**Cause.** The node kept its leaderships through the third replica. The controller configures a range at its leader, and could deliver neither that nor a transfer.

**Fix.** The system range's leader announces itself in Raft heartbeats, and the stores that receive this directly repeat it. A store that learns of the controller sends it heartbeats. If they stay unanswered
for 1.2 s while a peer still announces it, the store transfers its leaderships and campaigns last. The controller treats it as a dead node, as before.

**Rejected.** Moving the controller to a node that reaches both: with more metadata nodes, no replica of the system range need be one.

**Tests.** `TestStoreThatCannotReachTheControllerTransfersLeadership`, `TestControllerFailureIsolatesNoStore`.

**Cost.** A store ID and an address in each Raft batch, and heartbeats between the controller and stores that share no range with it, from cluster version 4.

**Disjoint groups.** The announcement did not reach a group of stores that shares no range with the others. A store without an announcement now sends heartbeats to the store that last
answered its node as the controller. That store's silence alone isolates no one. Test: `TestDisjointGroupOfStoresMonitorsASuggestedController`.
