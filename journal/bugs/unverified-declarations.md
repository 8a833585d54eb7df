# Declared hashes, lengths, checksums and conditions were ignored

**Found by** an independent check of clients and connectors.

**Symptom.** With a presigned URL, a body that did not match its `x-amz-content-sha256` was stored, and so was aws-chunked framing. Copies and CreateMultipartUpload accepted any checksum.
Complete accepted a wrong part count or checksum type, and a repeated one any size and checksum. Tagging, locks, parts and DeleteObjects ignored `If-Match`.

**Cause.** Headers were admitted for all operations at once, and the payload form came only from the signature.

**Fix.** `Payload.openBody` takes the form from any `x-amz-content-sha256`, and enforces `x-amz-decoded-content-length` in every form. The router admits conditions, checksums and metadata
per operation. GetObjectAttributes evaluates conditions, as in S3. The gateway compares the checksum type with the upload, which never changes, and the result of a Complete with the
request. Doing that in apply would have needed a new command field, and so would not have held before `upgrade finalize`.

`Content-Encoding: aws-chunked` alone is still accepted with a plain body: S3 does that, and without a decoded length nothing tells the two apart.

**Cost.** A Complete that declares a checksum type reads its upload once more.

**Tests.** `TestDeclaredFormAndLengthAreEnforced`, `TestUserOfURLMayDeclareThePayload`, `TestCompleteVerifiesEveryDeclaration`, `TestObjectAttributesEvaluateConditions`,
`TestUnsupportedAndInvalidRequestsAreRefused`.
