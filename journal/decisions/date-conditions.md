# Date conditions reported changed content as unchanged

**Found by** independent checks of clients and of object semantics.

**Symptom.** `If-Modified-Since` gave 304 after the current version was deleted by its ID, after an overwrite in the same second, after the expiration of a future date, and after a step back at cluster
version 2. An unchanged object failed against its own date in a repeated period. `aws s3 sync` skipped a file that had changed during its upload.

**Cause.** Only the selected version's date was compared. Lifecycle commands named no cluster version, and so forgot a future date. An upload was dated at its completion.

**Fix.** A version records whether other content has had its date. Its own date is judged by that alone, and any other date by the time of the last change, which the head keeps after a promotion. A key that
loses its head leaves a trace if a successor could get its date. An upload is dated at its creation; locks, lifecycle, usage and rollback use its commit time.

Advancing the date for each write in a second would have kept every date unique, but is how a busy key ran ahead. One mark per range instead of traces would have made the date of nearly every new key shared.

**Limits.** A client that sends the `Date` of an older response, and hits exactly the second of the new version's own date, gets 304: that request cannot be told from one with the version's date.

**Cost.** After two changes in one second, `If-Unmodified-Since` with the object's own date gets 412 until the next write. Below a date that a cluster of version 2 retracted, every date but the object's own counts as modified.
A deletion without versioning looks for an open upload of its key.

**Tests.** `TestDateNamesOneContentOrIsMarkedShared`, `TestDateConditionsFollowTheLastChange`, `TestExpirationKeepsAFutureDate`. One row of `TestDateConditionsAfterAStepBack` expected the wrong answer, and now expects 412.
