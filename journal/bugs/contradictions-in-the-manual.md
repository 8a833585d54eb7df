# Eleven contradictions in the manual

**Found by** a comparison of all its promises.

| Subject | Resolution |
|---|---|
| A 4xx changes nothing, but a failed DeleteBucket left uploads aborted | Code: that call now gets 503 (`TestDeleteBucketThatHasAbortedUploadsIsNoRejection`). Freezing the bucket before the aborts would keep the uploads too, but needs a new bucket state |
| No command weakens a lock, but `recover` loses locks | The disaster loses them. Both pages now say so |
| 503 after 30 s, or after 50 s | The longer wait is for slow storage nodes, where an earlier refusal would only add load |
| Nobody can delete an upload for seven years | A key that may change the default may also undercut it |
| Keys cannot undercut the default, but it never raises PutObjectRetention | The promise is about new versions and shortenings |
| Successful writes are not logged | Those of the audit log are |
| The memory bound | It excludes what grows with peers and volumes |
| Overload starts no election | A log write over 1 s does, because the leader's disk may be the cause |
| Bucket policies get 501 | Setting them does; reading reports that there is none |
| SIGTERM lets requests finish | For 30 s |
| The archive lags under 2 s, or under 10 s | The first is normal, and the second is the warning's threshold |
