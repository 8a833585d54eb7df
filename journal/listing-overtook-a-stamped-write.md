# A listing overtook a stamped write

- **Found by** an independent history check with five replicas, and then shown with one slow metadata disk.
- **Symptom.** A listing after time T showed the old ETag while a PUT was committing. `bucket rollback --to T` kept the new content and exited with 0, and the listing's `Date` got 304.
- **Cause.** The commit time is the entry into the log. That is valid only if later reads wait for the outcome, and they waited only for commands with exactly their key. A listing is sent to its start key.
  Rollbacks and lifecycle actions had the same gap, because one command changes many keys.
- **Fix.** A listing waits for the stamped commands in its prefix, from its start key to the end of its range. Every read waits for such a multi-key command of its range.
- **Cost.** At most one commit for each range of a page, and only while one of those writes is in the log. If a range cannot commit, such listings now wait like its writes.
- **Tests.** `TestQueryWaitsOnlyForStampedCommandsThatCanChangeItsResult`, `TestReadIgnoresTheStampedCommandsOfOtherRanges`.
