# An import forgot that a client had set the default retention

- **Found by** an independent tester of [the earlier fix](import-reverted-a-default-retention.md).
- **Symptom.** An operator set 7 years on the imported bucket, and then at the source. When the source's default was removed before the cutover, the bucket lost its own, and a new image could be deleted.
- **Cause.** A pass took a setting for unchanged if it equaled the last value of the source. That forgets a client's change as soon as both are equal, and never sees a request for the present value.
- **Fix.** The command that sets the versioning or the object lock configuration records that in the import, unless it comes from a pass. These two flags replace the stored configuration of the source.
- **Wrong guess.** Comparing only the values in a pass's change seemed enough. The test failed 3 times in 25, because a pass can act before it sees the flag. Its change now expects the flags too.
- **Cost.** The first such request changes the link, so the pass under way resumes from its cursor. A change at the source needs one bucket change less.
- **Tests.** `TestImportKeepsASettingThatEqualsThatOfTheSource`, `TestPassOfAnImportMustKnowOfAClientsSetting`.
