# `key import` lost a Deny in four more ways

**Found by** an independent tester of [the first fix](key-import-lost-a-deny.md), with two sites and the commands of the manual. In each case a key read a prefix that it had been denied.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| After a switchover, a key without an account and the policy that restricted it are deleted, and the operator imports at the former primary | The key is that site's own, so only the policy changed | A former primary keeps its denials while one of its own keys has more than the file gives it | `TestFormerPrimaryKeepsADenyWhileItsOwnKeyExceedsTheFile` |
| The file's policy names a deleted user, and a local `Deny` names its successor | The merged policy bound the ARN to the file's ID | The deleted user is named by its ID | `TestKeptDenyIsNotBoundToADeletedUser` |
| A client sets a policy while the import waits for the gateways | The import stored what it had planned | It merges again just before the change, which from cluster version 6 requires the policy that it has read | `TestImportKeepsADenyThatIsSetWhileItRuns` |
| A link has ended, and a new user of the account is denied that bucket | The file had the user, but not the policy | The file has the account's formerly linked buckets, with a link ID of 0 | `TestExportHasThePolicyOfAnAccountsUnlinkedBucket` |

**Cost.** A former primary can keep an outdated `Deny` until its own keys match the file. The import lists that. Below cluster version 6, the third case keeps a window of one commit.

**Rejected.** Keeping the denials at every secondary with keys of its own: those never match a file, so no `Deny` could ever be removed there.
Giving the file's `Allow` statements to a bucket that both sites have unlinked, which may be the live copy.
