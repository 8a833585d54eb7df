# A Deny that could never match was accepted

**Found by** an independent tester, who tried defects that other stores have reported, and by a review of the code. Each of these was accepted and protected nothing: an object action on a bucket's ARN,
`s3:prefix` on a read, an ARN with a region, and `s3:DeleteObjectVersion` in a bucket without versioning. GetBucketPolicy also showed the Deny of a deleted user under its successor's ARN.

**Cause.** The compiler checked each element alone, and knew neither the resource type nor the condition keys of an action. A deletion without a version ID evaluated only `s3:DeleteObject`.

**Fix.** A new document gets the checks of `policy/applicability.go`. Stored and imported ones do not, because a policy that stops compiling would lock out its users.
A deletion in a bucket that never had versioning also looks for an explicit Deny of `s3:DeleteObjectVersion`. GetBucketPolicy replaces the ARN of a deleted user by its ID.

**Cost.** One more evaluation for each deletion, and one lookup for each principal in GetBucketPolicy.

**Rejected.** Refusing mismatched actions in a user's policy, which AWS accepts. Refusing an Allow with one mismatched action among others, which is harmless and worked before.
Nothing was run against AWS; its behavior is taken from public reports.

**Tests.** `TestNewStatementThatCannotMatchIsRefused`, `TestNewResourceWithAnImpossibleFieldIsRefused`, `TestDenyOfVersionDeletionProtectsUnversionedObjects`, `TestBucketPolicyShowsADeletedUserByItsID`.
