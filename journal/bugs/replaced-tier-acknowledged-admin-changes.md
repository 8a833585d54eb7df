# A replaced tier acknowledged `key disable`

**Found by** an independent check of the tier lease.

**Symptom.** Beside a replaced tier whose lease had expired, `key disable` exited with 0. After the partition the key still worked.

**Cause.** Only nodes checked the lease when an answer arrived, and commands hold none.

**Fix.** The controller checks its own lease before and after a change of keys, buckets or settings, and a rollback. A second check found `secret rotate` missing from that list.
A review added `clock confirm`, `range resume-deletions` and changes of node and disk states. On processes, the first two and `node drain` had exited with 0 on a replaced tier.

**Test.** `TestControllerWithoutALeaseAcknowledgesNoChange` and `TestControllerWithoutALeaseAcknowledgesNoMaintenanceCommand`.

**Cost.** Those commands fail while no serving quorum answers, as all S3 requests do.
