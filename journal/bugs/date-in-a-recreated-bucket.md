# Changed content got 304 in a bucket that was recreated within a second

**Found.** An independent check of the correction of date conditions. It wrote, read and deleted a key, recreated the bucket and wrote other content, all in one second. `If-Modified-Since` with the first date then got 304.

**Cause.** A key finds its earlier dates in its head and its traces, which belong to the former bucket's ID.

**Fix.** A bucket whose name is reused is published only in the second after its creation began.

**Test.** `TestRecreatedBucketSharesNoSecondWithItsPredecessor` in `internal/controller`.

**Cost.** Such a CreateBucket takes up to 1 s longer. A date that a wrong clock had put in the future is still forgotten with its bucket.
