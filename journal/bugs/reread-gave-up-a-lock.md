# The reread gave up a lock, and ignored `import skip`

**Found by** an independent tester. One key of the source answered 503 for 25 s. The import finished without that version's new lock, and a lifecycle rule deleted it.
Conversely, a reread that a too distant retention had blocked advised `import skip`, which had no effect on it.

**Cause.** The reread shared the rule of the passes, which skip up to 16 unreadable versions of a page because the next pass tries again. Nothing follows a reread. And only the passes read the list of given-up versions.

**Fix.** The reread passes a version without its lock only if an operator has given it up, or the source both denies having it and does not list it. Anything else blocks and is retried, after the
other versions of the page are merged. The listing is what makes the bare 404 of a load balancer harmless.

**Cost.** A version that stays unreadable holds up the end of the import, until `import skip` or `finish --skip-reread`.

**Rejected.** More attempts only move the limit. A 404 without a document cannot count as an outage, because HeadObject never has one.

**Wrong guess.** A comment claimed that the SDK's backoff grows to 20 s. Ten attempts span at most 26 s together.

**Test.** `TestRereadWaitsForEachLockUntilItIsGivenUp`.
