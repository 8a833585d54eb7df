# If-Range with a date or an unquoted ETag returned the whole object

**Found.** An independent check of S3 clients. A download that resumed by date started again.

**Cause.** The header was compared only with the quoted ETag.

**Fix.** Quotes are optional, as in the other conditions. A date matches if it is the version's and no other content has had it, because HTTP allows only a strong validator here. A current version from before cluster version 4 does not know that, so its date still selects the whole object.

**Test.** `TestIfRangeMatchesOnlyStrongValidators` in `internal/s3api`, and `TestIfRangeAcceptsTheDateOfAVersion` in `test/s3`.

**Cost.** None.
