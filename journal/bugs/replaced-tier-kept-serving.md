# A replaced metadata tier kept serving behind a partition

**Found by** earlier checks of recovery, and reproduced on processes by an independent one.

**Symptom.** After `recover --skip-absent-nodes`, gateways beside the skipped nodes returned replaced objects, and acknowledged writes that were lost.

**Cause.** Reads and commits checked no fence. Above 31 storage nodes, the fence check asked only the first 31, and a restarted range accepted a majority that held no marks.

**Fix.** [The tier lease](../../docs/operate/disaster-recovery.md#the-tier-lease); `witness.Lease` states its invariants. A gateway checks it when an answer arrives, so a long upload
or a pause cannot outlast it. Both older checks now need half of all storage nodes, and a restarted range also a majority of the first 31. The contacts file gains failure domains, which older releases ignore.

**Tests.** `TestReplacedTierServesNothingBehindAPartition`, `TestAcceptedLossWaivesNoFence`, `TestTierLeaseOutlastsAFailoverAndExpiresWithoutAQuorum`, `TestChecksCountAllStorageNodesAboveMaxCount`,
and `TestModelCheckFindsNoAnswerOfAReplacedRange` with four seeded bugs. The model check failed the first design: after a partial recovery, a quorum of newly joined nodes
had no fence. A controller now keeps the fences of its earlier rounds.

**Cost.** With 1 of 3, 1 of 4 or 2 of 5 storage nodes, all requests fail after about 22 s, unless at least 2 run and the others are one failure domain. Listings and some reads worked before.
A recovery that skips nodes takes up to 30 s longer, and refuses while the absent storage nodes are a serving quorum. Each storage node gets one more message every 2 s.

**Three gaps of the first model.**

- A new controller whose quorum had only newly joined nodes knew no fence. Each change of the set now stores the fences in the system range first, for one more command
  after a recovery: `TestNextControllerKnowsTheFencesThatAJoinedNodeLacks`, and failovers in the model check.
- An [erased storage node](lost-fence-holder.md) is fixed, and a restored one is open.
- A restarted storage node knew only the set in its contacts file. The lag was taken for a second, until an independent check of the lease cut off the heartbeat responses and made both tiers serve.
  A node now syncs the sets into its witness file before it grants a change: `TestRestartedNodeKnowsAChangeOfTheStorageSet`. Each join or decommission thus waits for one sync on a serving quorum.
  Changes are serialized with the renewals, so each of them also renews the lease.
