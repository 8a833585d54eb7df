# `recover` ignored the lease of nodes whose addresses had moved

**Found by** an independent check of the tier lease.

**Symptom.** Behind a partition, empty metadata hosts took the former names and addresses. `recover` succeeded, and the former tier kept serving beside a serving quorum of its own.

**Cause.** Only a run that skipped an address checked for that quorum and waited for the lease. An address that answers proves nothing about its former host, and neither does a store ID, which images share.

**Fix.** Every round checks the quorum. It waits for the lease unless every storage node has stored the fence and no standalone gateway is registered: `recover` already refuses while a storage node
has a controller that the command cannot reach. The contacts tell the storage nodes whether gateways exist, about a second after one registers. Waiting always would add 30 s to every recovery.

**Tests.** `TestRoundThatSkipsNoAddressRespectsTheLease`. `TestRecoverWithoutAMajorityOfTheStorageNodes` expected a rebuild beside two absent nodes of four; it now expects a refusal, and the rebuild once one is named as destroyed.

**Cost.** Up to 30 s more with an absent or erased storage node, or with standalone gateways. `--accept-loss` no longer suffices while the absent storage nodes are a serving quorum.

**A gap in that fix,** found by a second check: a fenced storage node regained contact with the former controller within its lease, and its gateway served from there.
A storage node's gateway now also checks the node's own fences: `TestNodeRefusesAnswersOfARangeThatItHasFenced`.
