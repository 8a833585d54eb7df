# Independent check of the import

The question: can an S3 request forge history or shorten a lock through the import? The checker had written none of it. **No violation was found.**

## Reading

- Only the `site` packages build link commands, and no S3 handler reaches them. A range accepts pages only as a secondary, and `MergeRereads` only during the reread.
- Only `insertVersion` adds an alias, and only in a bucket that was created with foreign IDs.
- `mergeReread` combines two active retentions, keeps an active one against an ended one, and never lifts a hold.

## A run on real processes

The migration guide was followed from MinIO to `rangestore dev`, with 1,514 versions: locked ones, a delete marker, an upload with the part numbers 2, 7 and 8, and keys with `+`, `%2F`, `&` and non-ASCII text.
After the first pass the source locked one version for 400 days, held another, and raised a third from GOVERNANCE to COMPLIANCE. MinIO was paused right after `finish`, so that the bucket served with the outdated locks.
The root key then tried each request in all three phases.

| Request | Following | Rereading | Finished |
|---|---|---|---|
| Delete a version whose new lock is not here yet, alone or in a batch, with the governance bypass | 503 | 403 | 403 |
| The same by its ID in upper case, or by its internal sequence | 503 | Names no version; deletes nothing | The same |
| Shorten a COMPLIANCE retention | 503 | 403 | 403 |
| Clear the outdated GOVERNANCE retention, or set a short one | 503 | Accepted; the reread then restored the source's lock | 403 |
| PutObject with `x-amz-version-id` and MinIO's replication headers | 503 | A new version with a new ID and today's date | The same |
| PutObject with `?versionId=` | 501 | 501 | 501 |
| Suspend versioning, or delete the bucket | 409 | 409 | 409 |
| DeleteBucketReplication | 409 | Accepted; the reread went on | Accepted |

Afterward every version had the source's ID, date, ETag, bytes, lock, hold, metadata and tag count. `If-Match` with the source's ETag worked, and `verify` passed. A wrong secret gave the source's error, and created nothing.

Not tried: faults during these requests, `recover`, a source with TLS, and a second site of an imported bucket.
