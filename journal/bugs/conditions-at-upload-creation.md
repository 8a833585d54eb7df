# Conditions on CreateMultipartUpload were ignored

**Found.** An independent check of S3 clients. The MinIO Go client and s3cmd send `If-Match` and `If-None-Match` only when they create an upload. Two such writers both won against one ETag, and `If-None-Match: *` replaced an object.

**Cause.** The handler did not read the headers, and nothing refused them.

**Fix.** The upload record stores the precondition. The completion evaluates it in addition to its own, and consumes the ETag. The creation evaluates it too, so that a writer that has already lost sends no parts; that check alone would still allow two winners. A completion of cluster version 3 honors a stored precondition, because its gateway may not have seen `upgrade finalize` yet.

**Test.** `TestPreconditionOfAnUploadDecidesItsCompletion` in `internal/gateway`.

**Cost.** One field in the upload record. Before `upgrade finalize` the request gets 501.

**A retry across the upgrade** gets 501, and `IdempotentParameterMismatch` after `upgrade finalize`, as an independent check of the upgrade found. This is kept. The recorded upload has no precondition,
so returning its ID would acknowledge a condition that its completion does not enforce. The refusal leaves only an empty upload open.
