# A former customer's grant opened the next customer's bucket across an upgrade

**Found by** a review of this journal, and reproduced by an independent check of the operator's tools.

## A name that an earlier release reused

**Symptom.** After `upgrade finalize`, a key with a grant from before the reuse read and deleted objects in the new bucket.

**Cause.** A grant without a bucket ID covers the bucket without a creator that has its name. Formats 1 and 2 stored neither field.

**Fix.** No stored fact tells the former owner's grant from that of an owner who deleted and recreated the bucket, so only the operator can decide. Ending all such grants
would stop legitimate backups unasked. `upgrade finalize` to cluster version 4 is therefore refused while one may exist, and lists them, until they are revoked or kept
with `--keep-grants`. The list leaves out keys that are newer than their bucket, and names that were certainly not reused. Format 1 did not record which name it reused,
but the count of used bucket IDs shows whether it reused any. A name that was reused twice under a later format looks the same, and lengthens the list.

**Tests.** `TestGrantsOnAReusedNameAreAmbiguous`, `TestFinalizeIsRefusedWhileAGrantMayBeForAnEarlierBucket`.

## A request in flight at cluster version 2

**Symptom.** A slow PUT of a revoked key replaced an object in the bucket that was created meanwhile.

**Cause.** The creation revokes foreign grants and waits for the gateways' copies to expire, but a request keeps the copy that authorized it.

**Fix.** Before such a request reaches a bucket that it has not used yet, the gateway finds its grants in the current copy of the key. Pinning the first bucket ID
was rejected, because that ID can come from a stale cache entry. A bucket change had the same fault, when it was queued behind the creation; the controller now checks the stored key.

**Tests.** `TestWriteInFlightRechecksAnUnboundGrantOnlyForAnotherBucket`, `TestChangeQueuedBehindACreationLosesItsGrantBeforeFinalize`.

**Remains.** At cluster version 2, a gateway or controller of an earlier release still applies its own rule.
