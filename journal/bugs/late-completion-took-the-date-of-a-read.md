# A late completion took the date of an earlier read

- **Found by** an independent tester.
- **Symptom.** An upload was open, a PUT replaced the key in second S, a client read it in S+1, and the upload completed 4 s later. It was dated S+1, and the `Date` of the read got 304.
- **Cause.** A date that would not follow the previous version's is raised to the next second, and counted as unique, although the previous content was readable throughout that second. The date model excused every `Date` header
  that equals the own date; it now excuses only the seconds in which the write began or was committed.
- **Fix.** From cluster version 6, such a raised date is shared if the commit is in a later second.
- **Rejected.** Dating it at the commit makes `aws s3 sync` skip a file that has changed during the upload.
- **Cost.** Date conditions treat such a version as modified until the key is written again.
- **Left open.** A `Date` header from the very second in which a slow write began equals its `LastModified`, and passes. Sharing that date would make every multipart overwrite fail `If-Unmodified-Since` and `If-Range` with
  its own date. Telling the two apart needs a record of the seconds in which a key was read, which a leader could keep in memory and stamp into the commit; that was not built.
- **Tests.** `TestLateCompletionDoesNotTakeTheDateOfARead`, `TestChangedContentPassesNoDateConditionAtClusterVersion6`, and `TestKnownIssueDateHeaderFromTheStartOfAnUploadPasses` for the open case.
