# The link of an imported bucket stayed blocked after the upgrade of its secondary

**Found** by an independent tester of the upgrade. `site replicate` of an imported bucket to a site of cluster version 5 succeeded, and the link said "upgrade this site".
After that upgrade and `upgrade finalize`, it called every imported version malformed, and advised to skip it.

**Cause.** Only the offer that creates a secondary told it that the bucket has foreign version IDs, and the previous release ignores that field.

**Fix.** Until its first copy has ended, a secondary of cluster version 6 takes the field from the state of its peer.

**Rejected.** The primary could refuse a secondary that does not confirm the field, but that exists by then, and takes a forced promotion to remove.
Following the field at any time would let a compromised primary set it for an ordinary bucket, whose listings then refuse the markers of its first epoch.

**Cost.** One field in a change of a link.

**Test.** `TestSecondaryOfClusterVersion5GetsAnImportedBucketAfterItsUpgrade`.
