# CopyObject wrote tags without the `tag` action

**Found by** an independent check of access control.

**Symptom.** A key with only `read` and `write` created tagged versions by copying a tagged object. Tags select lifecycle rules.

**Cause.** Only `x-amz-tagging` was authorized. The source's tags are known later, in the gateway.

**Fix.** A copy that would inherit tags gets 403 without `tag` on its destination. A copy inherits no lock, and UploadPartCopy no attributes.

**Test.** `TestCopyInheritsTagsOnlyWithTheTagAction`.

**Cost.** Such keys need the grant, or `x-amz-tagging-directive: REPLACE`.
