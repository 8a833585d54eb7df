# A repeated IAM deletion reported success before it was archived

**Found by** an independent tester, who filled the storage disks. DeleteAccessKey got 503, its repetition got `404 NoSuchEntity`, and `recover` restored the key.
So it was with inline policies, attachments and accounts.

**Cause.** Only a committed change waited for the archive. A repetition was answered from a read, or from a rejection.

**Fix.** One rule in `accountapi.HandleRequest`: every call but a read waits for the archive of the system range before it answers `NoSuchEntity`, and otherwise gets 503.
The gateway sends the barrier itself, so the fix also works beside a controller of the previous release. The barrier needs the tier lease, like any request to a range.

**Cost.** Such a 404 takes as long as a revocation.

**Rejected.** A wait in each handler, which is how the first ones were missed.

**Test.** `TestRepeatedRemovalReportsTheAbsenceOnlyOnceItIsArchived`.
