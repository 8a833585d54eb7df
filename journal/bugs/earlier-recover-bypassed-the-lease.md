# The previous release's `recover` bypassed the tier lease

**Found by** an independent check of the operator's procedures.

**Symptom.** On a cluster of version 4, the command of version 3 rebuilt a tier without waiting for the lease, and both tiers served.

**Cause.** The rules of a recovery are in the command, and `upgrade finalize` checks only nodes.

**Fix.** A fence request names its caller's latest cluster version. A storage node refuses a lower one than the cluster's, which it keeps in its contacts across restarts.

**Test.** `TestFenceOfAnEarlierReleaseIsRefused`. **Cost.** None.
