# `aws s3 sync` skipped a file that changed during a single PUT

**Found by** an independent check of the clients.

**Symptom.** A file of 7 MiB changed during its upload of 10 s. Later runs uploaded nothing.

**Cause.** Only multipart uploads were dated at their start. A PutObject had the date of its commit, which followed the file's.

**Fix.** The gateway sends the start of every PutObject. If the commit is a second or more later, the range dates the version like a multipart upload. The first fix left two gaps:

- It judged only by the body's duration. With the metadata nodes paused for 2.5 s, a small PUT was dated 2 s after its start. The range now decides, from `is_short_transfer`.
- Without versioning, a new key's date followed that of every key which its range had deleted. The range state now has the 16 highest such dates with hashes of their keys, and one bound for the rest.

**Cost.** As with a multipart upload, a rollback to the `LastModified` of such a version precedes its commit, and a client that polls by date must allow for its longest write, also during a failover.
A gateway whose time is a second behind, as until its next heartbeat after a step, dates quick writes as early. If another key with a later date was deleted meanwhile, a date in `If-Range` gets the whole object.
A PutObject command has 11 more bytes, and a range state about 220.

**Open, with no safe fix.**

- *A second run uploads the changed file before the first has finished.* The server sees the same requests as from two independent writers. The last write must be current, and its date
  must not precede its predecessor's, which follows the file's. An attempt kept the earlier date and marked it as shared. That removed the symptom, but `LastModified` decreased within the key,
  so any client that takes the later date for the newer content would keep the predecessor. Ordering the upload before its predecessor hides an acknowledged write. Refusing it starves slow writers of a busy key.
- *The key gets a delete marker after the file has changed.* An independent check of real clients showed it with a lifecycle rule. A date before the marker's would decrease within the key.
  Listings return markers and versions separately, so a client that merges them by date would take the object for deleted. `TestKnownIssueDeleteMarkerPostponesTheDateOfAnUpload` shows it.
- *The PUT commits within a second.* Dating it at its arrival only narrows the interval, because a client reads a small file before it sends the request. It would also put every `LastModified` before its commit.
- *The range deletes over 16 keys that are newer than the PUT.* Exact dates need a record for each deletion, which would stay until the next 12-hourly expiry of traces and can fill the metadata disks.
  Ignoring the bound lets the date of a key that was itself deleted decrease.

**Tests.** `TestSlowPutIsDatedAtItsStart`, `TestShortTransferIsDatedAtItsStartIfItsCommitIsDelayed`, `TestSlowPutIsNotDatedAfterDeletionsOfOtherKeys`, `TestDeletionListsItsDateFromVersion4`, `TestDateNamesOneContentOrIsMarkedShared`, `TestKnownIssueOvertakenUploadIsDatedAfterItsFileChanged`.
