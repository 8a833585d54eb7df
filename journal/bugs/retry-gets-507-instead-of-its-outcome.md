# A retry got 507 instead of its outcome

**Found.** An independent tester, by reading; a unit test confirmed it. While the storage disks were full, the retry of a committed write was refused before its token was read.

**Cause.** The gateway refuses a write for lack of space before it proposes the command, and only the range knows the outcome.

**Fix.** After `StorageFull`, as after `NoSuchBucket`, the gateway looks the token up, and compares the body with the record.
That left [larger bodies](large-retry-gets-503-on-full-disks.md).

**Cost.** Up to two queries for each write with a token that is refused for space.

**Test.** `TestRetryGetsItsOutcomeWhileStorageDisksAreFull`.
