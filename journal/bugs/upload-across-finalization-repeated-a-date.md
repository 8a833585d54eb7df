# An upload across `upgrade finalize` repeated a deleted object's date

- **Found by** an independent check of the upgrade. At cluster version 3, an upload was created in the second of a PUT of its key, and that object was deleted. The upload completed after the finalization. The deleted object's date got 304, and 206 with `If-Range`. The previous release alone answers correctly.
- **Cause.** The completion dated the version at its creation, and took that date for unique. Deletions at version 3 record no date.
- **Fix.** An upload record says whether it was created under the date rules of version 4. Any other upload is dated at its completion, as in the release that created it. `CommitTime.checks_legacy_dates` selects this, so logged commands keep their effect.
- **Rejected.** A field that the gateway sets misses a gateway that lags behind the finalization. Reading the trace misses buckets without versioning.
- **Cost.** 2 bytes in each stamped command and upload record. For an upload across the finalization, `aws s3 sync` can still miss a file that changed meanwhile.
- **Test.** `TestUploadAcrossFinalizationRepeatsNoDeletedDate`.
