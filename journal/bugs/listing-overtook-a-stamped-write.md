# A listing overtook a stamped write

- **Found by** an independent history check with five replicas, and then shown with one slow metadata disk.
- **Symptom.** A listing after time T showed the old ETag while a PUT was committing. `bucket rollback --to T` kept the new content and exited with 0, and the listing's `Date` got 304.
- **Cause.** The commit time is the entry into the log. That is valid only if later reads wait for the outcome, and they waited only for commands with exactly their key. A listing is sent to its start key.
  Rollbacks and lifecycle actions had the same gap, because one command changes many keys.
- **Fix.** A listing waits for the stamped commands in its prefix, from its start key to the end of its range. Every read waits for such a multi-key command of its range.
- **Cost.** At most one commit for each range of a page, and only while one of those writes is in the log. If a range cannot commit, such listings now wait like its writes.
- **Tests.** `TestQueryWaitsOnlyForStampedCommandsThatCanChangeItsResult`, `TestReadIgnoresTheStampedCommandsOfOtherRanges`.

## The wait doubled the listing p99

In the main job a customer's delimiter listing crosses several ranges, one after another, and each of them nearly always has a stamped CreateMultipartUpload or
CompleteMultipartUpload in its log. So a page paid one commit for each range, although those commands hardly ever changed it.

| Option | Verdict |
|---|---|
| Scan all ranges of a prefix at once | Pays one commit instead of several, and multiplies the work of a flat listing, which its first range fills |
| Confirm the read during the wait | Saves a probe, not the commit |
| **Wait only for commands that can change the entries** | Chosen |

A listing of objects ignores uploads that open or abort, locks and tags. A PUT or a completion can only add a key, so under a common prefix it matters only if that prefix is not listed yet.
The leader notes such prefixes when the listing arrives, and looks each up in the view that answers it. If one is missing, or any other command is pending in the span, it waits as before.
A deletion that is stamped later follows those commands in the log, so a view with it has them too. Listings of versions and uploads always wait, so a rollback's view is as it was.
