# A link stayed blocked, or its secondary refused reads

**Found by** an independent tester.

## An imported account's quota blocked its link

**Symptom.** Once the account reached its quota at the secondary, the link stayed blocked, even after deletions at the primary. `bucket set --quota` did not help.

**Cause.** The account's quota applied to replicated versions, and the deletions were behind the refused one.

**Fix.** The ranges of a secondary do not get the exceeded quota of an imported account, which its primary enforces. The promotion gives it to them.
Ignoring every account's quota in the ranges was rejected: the operator of the secondary may have set that of a local account, and can raise it.

**Test.** `TestQuotaOfAnImportedAccountAppliesOnlyAtThePrimary`.

## A bucket that was unlinked once refused reads after `site demote`

**Symptom.** A former secondary is promoted, unlinked, replicated again and demoted. Each read then got `503` after 10 s.

**Cause.** The unlink deletes the number of the last finished page, and reads wait for the page that the ranges have applied.

**Fix.** A puller that finds no control record resets the inbox before it waits for its peer, which finishes a higher page. Clearing the applied pages at the unlink would need cluster version 6, and miss the buckets that are already unlinked.

**Test.** `TestRelinkedSecondaryIsReadableWithoutItsPeer`.
