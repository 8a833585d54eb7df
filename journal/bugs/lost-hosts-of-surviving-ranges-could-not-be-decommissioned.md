# Lost hosts of surviving ranges could not be decommissioned

**Found by** an independent check of [the first fix](former-metadata-hosts-could-not-be-decommissioned.md).

**Symptom.** After `recover` from 5 metadata hosts onto 2 survivors and 2 new hosts, `node decommission` of each lost node failed with "ranges need 5 replicas".

**Cause.** The first fix exempted only nodes without replicas, but ranges that kept a quorum still named the lost nodes. With 7 members, the planner also grew those ranges to 5 voters, one of them dead.

**Fix.** The removal of any silent node requires no growth to 5 voters. Without an explicit `replica-count`, that growth waits for 5 live nodes.

**Cost.** With 4 live nodes of 7, a range of 3 voters with a silent one has no spare voter until the replacement delay of up to 5 minutes ends, as in a smaller cluster. Growth used to give it one sooner.

**Unchanged.** Ranges that have 5 voters need 5 live nodes or `replica-count` 3, and ranges with 3 voters need 3.

**Test.** `TestLostHostsOfSurvivingRangesCanBeDecommissioned`.
