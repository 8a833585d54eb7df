# s3cmd's multipart copy and MinIO's .NET uploads got 501

**Found.** An independent check of S3 clients. s3cmd 2.4 reproduced it; for .NET the library's source shows it.

**Cause.** s3cmd sends `x-amz-metadata-directive` with CreateMultipartUpload, and copies `x-amz-tagging-count` from the source's response, which also failed its `modify`. The .NET library sends the `x-amz-meta-*` headers of an upload with each part.

**Fix.** The two headers of s3cmd are accepted: neither can change the request's meaning there. Parts may repeat the metadata of their upload, as a completion may.

**Test.** `TestCopiesAcceptTheHeadersOfS3cmd` and `TestPartsMayOnlyRepeatTheMetadataOfTheirUpload` in `test/s3`.

**Cost.** One query for a part with metadata. s3cmd sends no tags with a multipart copy, so that copy has none.
