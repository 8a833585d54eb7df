# A replaced metadata tier kept serving behind a partition

**Found by** earlier checks of recovery, and reproduced on processes by an independent one.

**Symptom.** After `recover --skip-absent-nodes`, gateways beside the skipped nodes returned replaced objects, and acknowledged writes that were lost.

**Cause.** Reads and commits checked no fence. Above 31 storage nodes, the fence check asked only the first 31, and a restarted range accepted a majority that held no marks.

**Fix.** [The tier lease](../docs/disaster-recovery.md#the-tier-lease); `witness.Lease` states its invariants. A gateway checks it when an answer arrives, so a long upload
or a pause cannot outlast it. Both older checks now need half of all storage nodes, and a restarted range also a majority of the first 31. The contacts file gains failure domains, which older releases ignore.

**Tests.** `TestReplacedTierServesNothingBehindAPartition`, `TestAcceptedLossWaivesNoFence`, `TestTierLeaseOutlastsAFailoverAndExpiresWithoutAQuorum`, `TestChecksCountAllStorageNodesAboveMaxCount`,
and `TestModelCheckFindsNoAnswerOfAReplacedRange` with four seeded bugs. The model check failed the first design: after a partial recovery, a quorum of newly joined nodes
had no fence. A controller now keeps the fences of its earlier rounds.

**Cost.** With 1 of 3, 1 of 4 or 2 of 5 storage nodes, all requests fail after about 22 s, unless at least 2 run and the others are one failure domain. Listings and some reads worked before.
A recovery that skips nodes takes up to 30 s longer, and refuses while the absent storage nodes are a serving quorum. Each storage node gets one more message every 2 s.

**Not modeled.** A new controller whose quorum has only newly joined nodes relies on the marks of the rebuilt ranges there. A restarted storage node knows only the set
in its contacts file, which lags a change by about a second. A storage node that is erased or restored forgets its fence.
