# DeleteObjects answered 404 after some entries had taken effect

**Found.** An independent check of recorded request histories, by reading. A 4xx response promises that nothing has changed.

**Cause.** `NoSuchBucket` for one entry failed the whole call, although earlier entries may have emptied the bucket that another client then deleted.

**Fix.** That error is the result of its entries, and of the call only if no entry has succeeded.

**Test.** `TestBatchDeletionReportsTheItemsBeforeItsBucketWasDeleted` in `internal/gateway`.

**Cost.** Every entry is attempted, even after the bucket is gone.
