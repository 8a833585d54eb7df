# A link stays blocked, or its secondary refuses reads

**Found by** an independent tester. **Open:** no fix has been tried.

## An imported account's quota can block its link

**Symptom.** Once the account reaches its quota at the secondary, the link stays blocked, even after deletions at the primary. `bucket set --quota` does not help.

**Cause.** The account's quota applies to replicated versions, and the deletions are behind the refused one.

**Test.** `TestKnownIssueAccountQuotaBlocksItsLink`.

## A bucket that was unlinked once refuses reads after `site demote`

**Symptom.** A former secondary is promoted, unlinked, replicated again and demoted. Each read then gets `503` after 10 s.

**Cause.** The unlink deletes the number of the last finished page, and reads wait for the page that the ranges have applied.

**Test.** `TestKnownIssueRelinkedSecondaryWaitsForAForgottenPage`.
