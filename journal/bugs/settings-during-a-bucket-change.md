# A bucket reported a lock default that its ranges no longer applied

**Found.** An independent check of the object state machine. With one range unavailable, the removal of a COMPLIANCE default got 503. The bucket went on reporting the default, and uploads to its other ranges got no lock.

**Cause.** A change takes effect range by range, but reads served the published record until the last range had it. Versioning, lifecycle and encryption had the same fault.

**Fix.** These four reads also fetch the pending change. While it alters the requested setting they repeat the query for about 3 s, and then answer 503. Other settings and lookups of the bucket's ID stay available. Reporting the pending value would be as wrong, for the ranges that lack it.

**Test.** `TestOnlyTheSettingOfAPendingChangeIsUnavailable` in `internal/gateway`, and `TestBucketQueryReportsThePendingConfiguration` in `internal/systemstate`.

**Cost.** The setting is unreadable for as long as its change waits for a range.
