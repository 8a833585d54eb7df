# A retry across the upgrade got a false IdempotentParameterMismatch

**Found.** An independent check of S3 clients, which sent each request to the third release and its retry to this one.

**Cause.** The bound on parser memory dropped the entries of an ETag list that are too short to match, which changed the request's fingerprint.

**Fix.** A list of up to 16 entries keeps them all.

**Test.** `TestShortETagListKeepsTheEntriesOfItsStoredFingerprint` in `internal/s3api`.

**Cost.** None. A longer list with such entries is still refused across the upgrade. So is a CreateMultipartUpload with a condition, and rightly: its recorded upload does not enforce that condition.
