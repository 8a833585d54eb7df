# Tagging a secondary erased its lifecycle rules

**Found by** an independent tester of [the fix for blocked links](links-that-stay-blocked.md), which had caused it.

**Symptom.** Before `upgrade finalize`, an imported account was at its quota. PutBucketTagging at its secondary succeeded, and GetBucketLifecycleConfiguration then got 404.

**Cause.** At cluster version 5, a change of the tags [erases the rules](tagging-erased-lifecycle-rules.md) if it also changes the limits, so the controller refreshes those first.
That check had come to accept a secondary's limits without the quota, although the command still stores them with it.

**Fix.** The check compares with exactly what the command stores.

**Cost.** Like any other change of the bucket at version 5, the refresh gives the secondary the quota, which can block its link until the finalization.

**Test.** `TestTaggingKeepsTheLifecycleOfASecondaryAtAnImportedQuota`.
