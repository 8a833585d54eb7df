# One absent version failed a whole DeleteObjects call on a critical disk

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** A call that named 1,000 versions, the first already deleted, got 507 in every attempt, and 872 versions remained.
- **Cause.** Since [an earlier fix](delete-markers-filled-metadata-disks.md), a critical disk refuses deletions that remove no version. The gateway then cancelled the other items.
- **Fix.** The other items run, and a refused one reports `InsufficientStorage` in its entry. The call gets 507 only if no item succeeds.
- **Test.** `TestBatchDeletionContinuesAfterAFullDiskRefusesAnItem`.
- **Cost.** Like a 507, such an entry does not rule out that an earlier attempt commits.
