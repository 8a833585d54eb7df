# Consumed ETags of older versions

**Found.** An independent check of the object state machine saw two faults. A deletion by version ID won with `If-Match: E` after a PUT had won against E. And when a locked version became current again after an `If-Match` deletion, its ETag changed, so a read by its ID with the recorded ETag got 412.

**Cause.** The deletion compared only the named version's ETag. The promotion wrote the unique ETag into the version record, whatever its lock.

**Fix.** From cluster version 4 the deletion also looks for the consumed mark. The unique ETag of a promoted locked version is stored only in the head. Reads of the current version and conditional writes use the head; reads by version ID use the record, and their `If-Match` accepts both.

**Test.** `TestVersionDeletionLosesAgainstAConsumedETag` and `TestLockedVersionKeepsItsETagWhenItIsCurrentAgain` in `internal/gateway`.

**Cost.** Pruning the versions of an `If-Match` manifest must omit their ETags. For a promoted locked version, ListObjectVersions and HeadObject show different ETags. ETags that were replaced earlier stay replaced.

The deletion of a noncurrent version consumes no ETag: other versions, the current one included, may have the same.
