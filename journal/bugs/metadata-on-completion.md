# minio-go's Core API could not complete an upload with metadata

**Found.** An independent check of the new refusal of metadata that an operation cannot store. That API takes the same options for the creation and the completion, which got 501 after all parts had been sent.

**Cause.** The refusal did not consider a header that only repeats the metadata of the upload.

**Fix.** A completion may repeat what its upload has stored. Any other metadata is still refused, except while the range's leader runs the third release, which does not report it.

**Test.** `TestCompletionMayOnlyRepeatTheMetadataOfItsUpload` in `internal/gateway`.

**Cost.** One query for such a completion.
