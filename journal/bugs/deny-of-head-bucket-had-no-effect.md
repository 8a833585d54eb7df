# A Deny of s3:HeadBucket was accepted and had no effect

- **Found by** an independent tester, on a running cluster.
- **Cause.** The name is accepted because common policies allow it, but HeadBucket requests have the action `s3:ListBucket`.
- **Fix.** A new policy is refused if a `Deny` has `s3:HeadBucket` without `s3:ListBucket`. Stored policies still compile.
- **Rejected.** Enforcing the name would change what stored policies do.
- **Test.** `TestNewDenyOfHeadBucketNeedsListBucket`.
