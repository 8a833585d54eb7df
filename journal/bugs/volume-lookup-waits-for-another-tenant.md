# A read waited in the queue of another tenant

**Found by** a review of the code. It was not reproduced on a cluster.

**Symptom.** A read of a volume that the gateway had not cached could wait behind another tenant's backlog at a metadata node.

**Cause.** Concurrent callers shared one lookup, which had the label of the first.

**Fix.** Only the callers of one tenant share a labeled lookup. The cost is one lookup for each tenant that misses at the same time.

**Test.** `TestLookupWaitsInNoOtherTenantsQueue`.
