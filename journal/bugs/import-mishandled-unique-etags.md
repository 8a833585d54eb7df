# An import mishandled the unique ETags of another Rangestore

**Found by** an independent tester; the first symptom was a known issue.

| Symptom | Cause | Fix |
|---|---|---|
| An intact version was skipped as damaged | Its ETag was taken for a digest | An ETag in `-1` is verified as with SSE-KMS: by the checksum, or by two reads |
| An upload arrived as one part, and a PutObject as an upload | The part count came from the ETag's suffix | The plan asks for it with a HeadObject of part 1 |
| A stale writer won with a consumed ETag, and the current one got 412 | A locked version has its unique ETag only in reads without a version ID | Each pass compares ListObjectsV2, confirms a difference by HeadObject, and applies both ETags as a second site does |

All three apply only to a source whose responses look like Rangestore's: a request ID of 16 lowercase hexadecimal digits, and no `x-amz-id-2`. Released versions send nothing more distinctive.

**Cost.** For such a source: a HeadObject for each version with an ETag in `-1`, a second read if that has no checksum, and with object lock a second listing in every pass.

**Rejected.** Doing this for every source would double the cutover at MinIO and AWS, and stop verifying their uploads of one part by the ETag. Reading the current ETag with the copy misses one that is
consumed afterward, which changes nothing in ListObjectVersions.

**What remains.** No S3 request lists consumed ETags, so the others do not arrive. The manual says so.

**Tests.** `TestImportKeepsThePartsAndTheChecksumOfAUniqueETag`, `TestImportKeepsTheUniqueETagOfALockedVersion`.
