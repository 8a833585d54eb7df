# A promoted version of cluster version 3 got 304 for its successor's date

- **Found by** an independent check of the upgrade. The previous release wrote two versions in one second. After `upgrade finalize` the newer one was read and deleted, and its date got 304 for the older content.
- **Cause.** Only a write at version 4 marked its predecessor's date as shared.
- **Fix.** The deletion of a current version from below version 4 marks the next older one, if both have the same second. `CommitTime.checks_legacy_dates` selects this, so logged commands keep their effect.
- **Twin.** A PUT or delete marker that replaced such a null version in a suspended bucket marked nothing. It was found by reading, and reproduced in a package test and on an upgraded cluster. It now marks the predecessor too, under the same field, which no release has without this rule.
- **Rejected.** Counting the own date of every promoted version of unknown uniqueness as modified: after the removal of a delete marker, `If-Unmodified-Since` would get 412 until the next write.
- **Cost.** One more seek when such a version is deleted or replaced in a bucket with versioning.
- **Undone** for noncurrent versions. An independent check deleted 60,000 versions of a key, oldest first. Each seek crossed all earlier tombstones, so a batch grew from 0.3 s to over 7 s and delayed the whole range.
  A limit on the seek would make replicas differ.
- **Open:** that case, and a deletion or replacement before the finalization. `TestKnownIssueDeletedNoncurrentVersion3ObjectSharesNoDate` shows the first.
- **Tests.** `TestDeletionOfAVersion3ObjectSharesItsDate`, `TestReplacementOfAVersion3NullVersionSharesItsDate`.
