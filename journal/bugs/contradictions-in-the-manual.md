# Contradictions in the manual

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

## A second comparison, at cluster version 6

An independent reader checked 19 further contradictions against the code. Two had gone with a rewrite, and two with fixes of `recover` and of the fence, apart from their remaining exceptions.

| Subject | Resolution |
|---|---|
| No command drops data without `--accept-loss` | That holds for drains and decommissions. The commands for a disaster are now named |
| The guarantees ignored a second site | They have a table of the cases beyond them |
| A link never delays a write | No write waits for the peer. The feed can delay one by 250 ms |
| The root key may do everything | A `Deny` restricts it. Exempting it would break policies that protect a bucket against it |
| SSE-C honors `X-Forwarded-Proto` from any address | A forged header exposes only the client's own key. Requiring a trusted proxy would break existing deployments |
| The help of `site prune` and `--skip-absent-witnesses` | The manual was right: locked versions are removed later, and the quorum counts witnesses |
| Others | Absolute statements now link to their exceptions, and repeated figures were replaced by links |
