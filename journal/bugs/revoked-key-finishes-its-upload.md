# A revoked key's slow upload overwrote an object

**Found.** A review of the journal, and then an independent tester. A PUT whose body arrived 10 s after the deletion of its key replaced a newer object; the client could hold it for 12 hours. A completion with a held body committed a lock of 50 years after its exemption had been revoked.

**Cause.** Objects and parts were authorized only on arrival, on purpose, so that a session's expiry would not end a long transfer. That confused an expiry with a revocation. The completion was authorized again, but had copied its caller's exemption before that.

**Fix.** Before the commit, every upload and copy that has taken 100 ms repeats its whole authorization, with the source, tags, lock and exemption. It uses the time of its arrival, unless the key's expiry has changed meanwhile. The completion reads its caller after the body.

**Cost.** One reading of the clock for a quick write, and a cached authorization for any other. A gateway that cannot confirm its keys now also fails the uploads that it has begun. A write with a lock that loses its exemption is refused even if the lock is within the bounds; its retry succeeds.

**Rejected.** Ending transfers when a revocation arrives needs a registry of requests on the hot path, and the commit would still need the check.

**Tests.** `TestUploadIsRefusedAfterARevocation` and `TestCompletionLosesARevokedExemption` in `test/clients`.
