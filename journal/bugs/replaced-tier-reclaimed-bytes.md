# A replaced metadata tier deleted the bytes of a locked version

**Found by** an independent check of the tier lease.

**Symptom.** During a decommission and a partition, the former tier expired a version whose lock the recovered tier had extended, and deleted all its copies.

**Cause.** Before bytes are deleted, a range asks half of the witnesses for a fence. The witnesses omit decommissioning nodes, and the fence's majority does not: 3 of 6 and 4 of 7 need not intersect. Metadata nodes needed no lease.

**Fix.** The check also requires the node's tier lease. `recover` lists the archive only after that lease has expired.

**Cost.** No space is reclaimed while no S3 request is served either.

**Test.** `TestCheckFenceNeedsHalfOfTheWitnessesAndNoLaterEpoch`.
