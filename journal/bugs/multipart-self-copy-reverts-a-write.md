# A multipart copy of a key onto itself reverted an acknowledged write

**Found.** An [earlier check](copy-onto-its-source.md) had left it as a documented limit. Two independent testers reproduced it with the requests of `aws s3 cp`: the completion got 200, and the key had its former bytes again.

**Cause.** Nothing connected the completion with the version that the parts had read. The wrong judgment was that a 412 for a request without a condition is worse than a lost write.

**Fix.** From cluster version 6, a part that is copied from the current or null version of its upload's key names that version, and the upload's record keeps it. The completion gets 412 unless it is still there. If two parts name different versions, no completion succeeds.

**Cost.** One more write of the upload's record. The refusal is final even if the client copies the parts again or omits them, so it must create a new upload, as after a conflict in S3. Before `upgrade finalize` the bug remains, because the previous release has no record that could hold the source.

**Rejected.** A source in each part record is exact, but enlarges the packed format for a rare case. An `If-Match` on the upload consumes the ETag, and misses a rewrite of equal content.

**Tests.** `TestMultipartSelfCopyRevertsNoConcurrentWrite` and `TestMultipartCopyOfANamedVersionRestoresIt`.
