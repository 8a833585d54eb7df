# A rollback was refused in the first minute of a recreated bucket

**Found.** An independent check of the object state machine. In 7 of 9 recreated buckets, `bucket rollback` said that deleted versions were known only from a time in the future.

**Cause.** Inheriting the tokens raised the range's sequence in a command of version 2. At its first command of version 3 the range then looked like one with writes from before traces, up to its newest time plus a minute.

**Fix.** The controller sends that command with version 3 once the cluster has it. So it does with a bucket's first configuration, which advanced the time of a range that had real writes of version 2.

**Test.** `TestRecreatedBucketIsPreparedWithTraces` in `internal/controller`.

**Cost.** None.
