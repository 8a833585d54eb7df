# One CopyObject of the SDK for C++ applied twice

**Found.** An independent check of recent fixes. The gateway of a pyarrow copy was paused, the source was overwritten, and the retry succeeded elsewhere. The first attempt then committed the old source over a later, acknowledged PUT.

**Cause.** The rule of repeated-invocation-ids.md takes another MD5 for another call. It also got the MD5 of copied bytes, which are no parameter of the request.

**Fix.** `SDKAttempt.is_copy` marks a CopyObject, whose MD5 apply then neither compares nor records. Logged commands lack the field and keep their effect. UploadPartCopy passes no MD5, and a copy onto its own key takes the same path as any other. The remaining fingerprints are computed before the gateway adds anything that it has read or drawn.

**Test.** `TestOverlappingAttemptsOfACopyApplyOnceAfterTheSourceChanges` in `internal/gateway`, and its twin for parts, which passed before.

**Cost.** 2 bytes per such command and record.
