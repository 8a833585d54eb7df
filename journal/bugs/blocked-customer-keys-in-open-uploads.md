# An open upload bypassed the block of SSE-C

**Found.** An independent check of S3 clients. An upload with SSE-C was created, the bucket then blocked SSE-C, and the completion still replaced an object.

**Cause.** Only the creation checked the bucket's encryption configuration.

**Fix.** From cluster version 4 the completion checks it too. Parts are still accepted, because they become no object, and the upload can be aborted.

**Test.** `TestBlockOfCustomerKeysCoversOpenUploads` in `internal/objectstate`.

**Cost.** None.
