# `aws s3 sync` skipped a file that changed during a single PUT

**Found by** an independent check of the clients.

**Symptom.** A file of 7 MiB changed during its upload of 10 s. Later runs uploaded nothing.

**Cause.** Only multipart uploads were dated at their start. A PutObject had the date of its commit, which followed the file's.

**Fix.** The gateway sends the start of a body that took a second or more, and the range dates the version like a multipart upload. Quicker writes keep the date of their commit.

**Cost.** As with a multipart upload, a rollback to the `LastModified` of such a version precedes its commit, and a client that polls by date must allow for its longest upload.

**Open.** If a second run uploads the changed file before the first has finished, the older content becomes current with a later date. The last write must be current, because a read
after an acknowledgment reflects it. Giving it an earlier date than its predecessor would make every downloading `sync`, and every cache that compares dates, keep the predecessor instead.
Without versioning, a new key's date also follows that of every key which its range has deleted, because those leave no trace. Refusing the overtaken write would break concurrent writers.

**Tests.** `TestSlowPutIsDatedAtItsStart`, `TestDateNamesOneContentOrIsMarkedShared`, `TestKnownIssueOvertakenUploadIsDatedAfterItsFileChanged`.
