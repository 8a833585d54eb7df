# Large failure domains break the witness quorums

**Found by** an independent tester. **Open:** no fix has been tried.

## With one failure domain, every witness is needed after a power loss

**Symptom.** If all storage nodes have the same `failure-domain`, as in the packaged configuration, one absent storage node blocks `recover`, and a resumption without one metadata node. Two domains can have the same effect.

**Cause.** Any 2 witnesses count as a serving quorum if the absent ones share a domain, and a resumption must meet every such quorum.

**Test.** `TestKnownIssueOneFailureDomainMakesEveryWitnessRequired`.

## Legal holds get `503` without a large failure domain

**Symptom.** While a domain with over half of the witnesses is down, PUTs succeed, but a legal hold gets `503` after 30 s. Other work that waits for the archive may wait too.

**Cause.** The check for a recovery's fence needs half of the witnesses, which is more than a serving quorum.

**Test.** `TestKnownIssueFenceCheckFailsWithAServingQuorum`.
