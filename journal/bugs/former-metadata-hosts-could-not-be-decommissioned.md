# Former metadata hosts could not be decommissioned after a recovery

**Found by** an independent check of the disaster recovery procedures.

**Symptom.** After `recover` from 5 metadata hosts onto 3, `node decommission` of each former node failed with "ranges need 5 replicas", and the cluster stayed degraded.

**Cause.** Former and new nodes together reached the 7 from which ranges get 5 voters. `CheckDecommission` required 5 live nodes for the removals that would lower that count.

**Fix.** The removal of a silent node without replicas requires no growth to 5 voters. An explicit `replica-count` and ranges that have 5 voters count as before.

**Rejected.** Counting only live nodes would lower the required redundancy during an outage.

**Cost.** None.

**Test.** `TestFormerHostsCanBeDecommissionedAfterARecoveryOntoFewer`.
