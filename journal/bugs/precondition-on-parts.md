# The AWS CRT client could not upload with `If-Match`

**Found.** An independent check of the new refusal of unevaluated conditions. That client copies `If-Match` to every request of a multipart upload, so its parts and its abort got 501.

**Cause.** The refusal did not consider a header that only repeats the condition of the upload.

**Fix.** A part or an abort may repeat the precondition that its upload has stored, which the completion evaluates. Any other is still refused.

**Test.** `TestPartMayOnlyRepeatThePreconditionOfItsUpload` in `internal/gateway`.

**Cost.** One query for each such request. Before `upgrade finalize` this client's conditional upload gets 501 at its creation.
