# A recreated bucket repeated version IDs

**Found.** An independent check of S3 clients. In 9 of 16 recreated buckets, a former version ID returned new content instead of NoSuchVersion.

**Cause.** A version ID is a sequence number of its range, and the new bucket is usually in another range. Only inherited tokens raised that range's sequence.

**Fix.** From cluster version 4, CreateBucket raises it to the highest sequence among the predecessor's ranges.

**Test.** `TestRecreatedBucketRepeatsNoVersionID` in `internal/controller`.

**Cost.** One command per range of both buckets when a name is reused.
