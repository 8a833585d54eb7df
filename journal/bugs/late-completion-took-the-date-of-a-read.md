# A late completion took the date of an earlier read

- **Found by** an independent tester.
- **Symptom.** An upload was open, a PUT replaced the key in second S, a client read it in S+1, and the upload completed 4 s later. It was dated S+1, and the `Date` of the read got 304.
- **Cause.** A date that would not follow the previous version's is raised to the next second, and counted as unique, although the previous content was readable throughout that second. The date model excused every `Date` header
  that equals the own date; it now excuses only the seconds in which the write began or was committed.
- **Fix.** From cluster version 6, such a raised date is shared if the commit is in a later second.
- **Rejected.** Dating it at the commit makes `aws s3 sync` skip a file that has changed during the upload.
- **Cost.** Date conditions treat such a version as modified until the key is written again.
- **No fix is possible** for a `Date` header from the very second in which a slow write began. It equals the write's `LastModified`, so a client with the old content and one with the new send the same request, and one of them gets a wrong answer.
  - Another date between the start and the commit only moves that second. One after the commit avoids it, but makes `aws s3 sync` skip changed files, and is later than the response's `Date`.
  - Sharing the date of every overwrite makes each fail `If-Unmodified-Since` and `If-Range` with its own `LastModified`, which is the common and correct use.
  - Sharing it only if the leader has seen a read of the key in that second still fails the second client, and misses a `Date` from a listing or from another key's response.

  It is the same limit as for a quick write in the second of a read, and the manual states both together.
- **Tests.** `TestLateCompletionDoesNotTakeTheDateOfARead`, `TestChangedContentPassesNoDateConditionAtClusterVersion6`, and `TestDateHeaderFromTheStartOfAnUploadEqualsItsOwnDate` for the limit.
