# Empty storage hosts revive a replaced tier

**Found by** an independent check of the fixes of the tier lease. It is open.

**Symptom.** After a recovery at one site, the other site replaces its two unreachable storage nodes of three by empty hosts at the same addresses. Its former tier serves again, and its writes are lost.

**Cause.** `CombineGrants` needs no quorum while no node is silent, so that a cluster survives the loss of most storage disks. An empty host at an address is not silent, although the fenced node still runs elsewhere.

**Fix to try.** Below a quorum, count an erased node as silent until `--destroyed-storage-nodes` names it. Replacing two of three storage disks would then stop all requests until that command.

**Test.** `TestKnownIssueEmptyHostsReviveAReplacedTier`.
