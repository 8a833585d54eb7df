# A read error left a member's totals wrong

- **Found by** an independent check of the storage tier. After intermittent read errors on one disk, bit rot stayed unrepaired while `status` was healthy, or a volume stayed degraded with nothing to repair. Every rewrite of such a member failed.
- **Cause.** After a batch was durable, `putEntry` changed the delta and then read the footer page for the entry that it replaced. If that read failed, the totals missed the change. A first failure rebuilt the index, but a failure of the retry, or one during `compactInPlace`, did not. The next footer stored the wrong totals.
- **A second effect.** `planCompaction` listed only `ShardCount` entries, so with a count that was too low it deallocated live shards.
- **Fix.** An append keeps the entries that it looked up before the write, so indexing does no I/O and cannot fail. Compaction lists every entry.
- **Existing footers.** `verifyTotals` recomputes the totals once per load and replaces a wrong footer: after a scrub, a complete listing or the discovery of damage, and during a rewrite. A negative `DamagedCount` reports damage, which starts such a listing.
- **Rejected.** Only reordering `putEntry` leaves a durable record out of the index. Recomputing at load would read every index page of a disk at each start.
- **Cost.** One more pass over the index pages of a loaded member, during which its commits wait. Damage that an existing count of 0 hides is reported only with the next read of that shard, listing or scrub.
- **Tests.** `TestReadErrorAfterAnAppendLeavesTheTotalsCorrect`, `TestWrongTotalsInAFooterAreCorrectedDurably`, `TestNegativeDamagedCountHidesNoDamage` and `TestCompactionKeepsShardsThatTheTotalsOmit`.
