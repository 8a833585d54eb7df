# A leader that was cut from the storage nodes kept its ranges

**Found by** three independent checks: of request histories, of the replication core and of `recover`.

**Symptom.** A metadata node lost its links to the storage nodes but not to its peers. Its keys were unavailable while `status` was healthy. If it was the controller, the cluster stopped,
and `status` blamed the storage nodes. During `recover`, its ranges waited for witnesses forever.

**Cause.** Only Raft heartbeats decided on leadership.

**Fix.** Storage nodes and gateways ping every metadata node, which probes them back. Stores exchange the number of their contacts in Raft heartbeats. One that has at most half as many as a peer
transfers its leaderships and campaigns last. A loss of storage nodes that all stores see moves nothing.
The first version counted storage nodes and gateways together. An independent check of the core showed that 4 gateways then hid the loss of all 3 storage nodes. Stores now compare the storage nodes first,
and the sum only with peers that pass that comparison, so that one store always remains eligible.

**Rejected.** Reports to the controller: it may be the node that is cut off, or not exist yet. Forwarding through followers: the leader needs the storage nodes itself, for witnesses and the archive.

**Tests.** `TestStoreThatLosesItsClientsGivesUpLeadership`, `TestGatewaysDoNotCompensateForStorageNodes`, `TestIsolatedStoreLeadsIfNoOtherCan`, `TestPingCountsOnlyIfTheSenderCanBeReached`.

**Cost.** One ping and one probe per 300 ms for each pair of a storage node and a metadata node, from cluster version 4.

A smaller loss has [its own rule](leader-cut-from-a-few-clients.md).
