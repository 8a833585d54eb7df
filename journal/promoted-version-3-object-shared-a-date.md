# A promoted version of cluster version 3 got 304 for its successor's date

- **Found by** an independent check of the upgrade. The previous release wrote two versions in one second. After `upgrade finalize` the newer one was read and deleted, and its date got 304 for the older content.
- **Cause.** Only a write at version 4 marked its predecessor's date as shared.
- **Fix.** The deletion of a version from below version 4 marks the next older one, if both have the same second. `CommitTime.checks_legacy_dates` selects this, so logged commands keep their effect.
- **Rejected.** Counting the own date of every promoted version of unknown uniqueness as modified: after the removal of a delete marker, `If-Unmodified-Since` would get 412 until the next write.
- **Cost.** One more seek when such a version is deleted from a bucket with versioning.
- **Not covered,** from reading the code: a deletion before the finalization, and a null version that a write to a suspended bucket replaces.
- **Test.** `TestDeletionOfAVersion3ObjectSharesItsDate`.
