# A leader that a few clients could not reach kept its ranges

**Found by** an independent check of the core. A check of the tier lease showed that one such link of the controller stops the whole cluster while a minority of the storage nodes is down.

**Symptom.** A metadata node lost fewer than half of its storage nodes and gateways. Those answered 503 for its ranges and stayed ready, and `status` was healthy.

**Cause.** Only the loss of half of the contacts counted as an isolation, and nobody reported a single link.

**Fix.**

- A store transfers its leaderships once the same peer has had more storage nodes, or as many and more gateways, for 2.5 s. That outlasts the differences that a start, a stop or a pause of a client causes.
  A starved peer does not count, because its contacts expire late and would attract every leadership. The state delays no campaign, and ranks better than a slow node.
- Counts cannot show that each replica lacks a different client, and no leader serves all of them then. So each storage node and gateway also probes every metadata node, and reports those that have not
  answered for 2 s. After 3 s of such reports the controller names the link in `nodes_unreachable`. While that metadata node leads, the cluster is not healthy, and the client is not ready.
- If every node of a role lacks some leader, they all stay ready. Otherwise a load balancer would turn a partial outage into a total one.

**A regression.** An independent check showed that the first version gave every range to a full disk, if only that node had all clients, so that all writes failed. A full or decommissioning store now
announces the same penalty as a partially isolated one, and the planner keeps only leader balancing away from the latter.
`TestPartiallyIsolatedLeaderDoesNotYieldToAnEvacuatedStore` and `TestPartiallyIsolatedStoresRelieveFullOnes` cover both parts.

**Rejected.** Forwarding through followers would also serve those clients, but is a new request path, and the leader needs the storage nodes itself.

**Tests.** `TestLeaderWithoutAMinorityOfItsClientsTransfersLeadership`, `TestShortLossesOfAClientMoveNoLeadership`, `TestLinkDetector`, `TestSingleLinksOfMetadataNodesFail`.

**Cost.** One probe per second for each pair of a client and a metadata node. A client that reaches only one metadata node draws all leaderships to it, for as long as that lasts.
