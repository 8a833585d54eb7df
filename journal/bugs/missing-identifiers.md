# A request with an empty or missing identifier deleted or replaced the object

**Found by** an independent check of clients and connectors.

**Symptom.** DeleteObjects with `<VersionId></VersionId>` deleted the current object. The JavaScript SDK sends an abort with an undefined upload ID as
`DELETE /KEY?x-id=AbortMultipartUpload`, which deleted it too. A PUT with `Content-Range` replaced the object by the fragment.

**Cause.** The parser did not tell an empty element from an absent one, and the router looked at neither `x-id` nor any header outside `x-amz-*`.

**Fix.** The entry gets `InvalidArgument`, and the other entries proceed. An `x-id` that names another supported operation is refused, which also stops a copy without a
source from storing an empty object, and a DeleteObject without a key from deleting the bucket. Other values of `x-id` stay the client's own. HEAD is exempt, because programs
presign it from a GetObject. `Content-Range` is refused in every PUT and POST.

**Tests.** `TestUnsupportedAndInvalidRequestsAreRefused`, `TestDeleteObjectsRefusesAnEmptyVersionID`.
