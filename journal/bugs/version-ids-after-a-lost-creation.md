# A bucket whose creation was lost repeated its version IDs

**Found by** an independent check of the operator's tools.

**Symptom.** `recover` lost the creation of a bucket. The operator created it again, and a version ID from before the disaster returned other content.

**Cause.** Only rebuilt ranges skip to new sequences, and the new bucket can be in another range. A lost creation leaves no tombstone from which to inherit the sequence.

**Fix.** Once the system range has been rebuilt, CreateBucket raises the sequence of the new bucket's range to the block of that recovery. It needs cluster version 4.

**Test.** `TestBucketWhoseCreationWasLostRepeatsNoVersionID`.

**Cost.** One more command per CreateBucket in a recovered cluster.
