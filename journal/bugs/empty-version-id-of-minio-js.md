# The MinIO client for JavaScript could not delete listed objects

**Found.** An independent check of S3 clients. `removeObjects` resolved, and every entry had `InvalidArgument`. The fix in missing-identifiers.md had caused it.

**Cause.** That library writes `<VersionId/>` for an entry without a version ID, and its users cannot change that.

**Fix.** With its User-Agent an empty element is an absent one. From other clients it is still refused: there it shows a program that lost an ID, and would delete the current object.

**Test.** `TestDeleteObjectsOfMinioJSOmitsAVersionIDWithAnEmptyElement` in `test/s3`.
