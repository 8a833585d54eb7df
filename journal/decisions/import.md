# Importing a bucket with its history

This entry covers the passes and the cutover. [Foreign IDs](import-foreign-ids.md) and [the reread](import-reread.md) have their own.

## Problem

A user who moves in has catalogs that name version IDs, and locks that must survive. S3 requests cannot set an ID or a date, so no copying tool keeps them. The versions must
arrive through `applyPage`, like those of a [second site](second-site.md). But an S3 service has no feed and no sequences, and it changes during the weeks of a copy. So an import repeats a
full comparison, a **pass**, and the final one begins after the operator has stopped the writers.

The promise: in the end every listed version has its ID, order, date, ETag, parts, tags and at least its lock here, or is reported as skipped.

## What the services really do

Observed with boto3 against MinIO RELEASE.2025-01-20T14-49-07Z from conda-forge (one drive, HTTP) and `rangestore dev`. AWS was not available; statements about it come from its API's documentation.

| Case | MinIO | Rangestore |
|---|---|---|
| Keys `d` and `d/x` | **`d/x` is in no listing**, although HeadObject finds it. No prefix, delimiter or marker reveals it, nor a delete marker on `d`. The order of the two writes does not matter | Lists both |
| `NextKeyMarker` | `k[minio_cache:v2,return:]`, so it is no key | The key |
| The marker's version was deleted | Lists the key again from its newest version | Continues at its position |
| `key-marker` alone | Continues after the key | The same |
| `version-id-marker=null` after the null version was replaced | Continues after the new one | 400 in this test. Its own markers are `null.SEQUENCE` |
| A key that ends in `/` | Has only a null version, even with versioning | An ordinary key |
| A PutObject during an upload | The upload is newer | The same |
| Parts uploaded as 2, 5 and 9, read by `partNumber` | 1 and 2 are the first two parts, **3 is 416**, 5 and 9 are the third | 1, 2 and 3 |
| GetObjectAttributes of those | Sizes of 2, 5 and 9, and `IsTruncated` although complete | Sizes of 1, 2 and 3 |
| ETag in the response for a part | The version's. No request gives the part's MD5 | The same |
| Composite checksum | Suffix `-2`, without `x-amz-checksum-type` | Both |
| `partNumber=1` of an empty object | 206 without `Content-Range` | 200 |
| No retention or hold | `NoSuchObjectLockConfiguration`, 400. Without object lock, `InvalidRequest` | The same codes, the first with 404 |
| New tags or a hold | The listing does not change | Not tried |

**The first row limits the promise.** An import cannot name a key that its source never lists. The migration guide must say so, and advise a check against the user's catalog before the source is retired.

`s3source` and the scanner then read both services once, with page sizes of 1, 2, 3, 7 and 1,000, and resumed after every key. All listings of a bucket were equal. For 103 versions at MinIO and 376 at Rangestore,
with markers, null versions, part gaps, and keys with `+`, `%`, a space and a control character, every description succeeded, and the bytes reproduced the ETag and the checksum. Two more with SSE-C at Rangestore were
reported as unsupported. Not tried against a real service: throttling, KMS, MinIO's SSE-C, compression and erasure sets, and more than 1,000 parts.

## Decisions

**Compare whole keys.** A listing is newest first, and a new version's sequence depends on the next older imported one, which can be pages later. Streaming would need provisional sequences, and a cursor inside a key,
whose marker MinIO does not honor once its version is gone. The scanner instead holds one key, at most 2^20 versions, and the cursor is a plain key. A repeated version is an error that restarts at the cursor,
so it needs no mechanism beside that for a crash.

**One identity rule.** A version is equal if its ID, kind, size, ETag and date are, and its position agrees. Anything else is removed and added again, or skipped if it is locked. This covers a replaced null version,
a source that reorders, and an ETag that a Rangestore source has replaced. It also makes a pass independent of what earlier ones left, so they need not see a consistent listing.

**The null version is matched last.** A null version that is rewritten with equal content and date has only moved. A longest common subsequence could as well move its neighbor, which may be locked.

**Sequences are 2^24 apart.** AWS dates an upload at its initiation, so it can appear beneath an imported version; neither tested service does that. New versions divide their gap evenly. Beneath one version that
allows about 24 insertions in separate passes, or millions in one; the next is skipped. Renumbering would have to move locked versions. All sequences are in epoch 0.

**Decode the listing ourselves.** The SDK returns markers and versions in two lists, and equal dates cannot merge them. Its source also showed that **it takes an empty 200 response for an empty last page**, which would
remove the rest of the import. A middleware decodes the body, and the SDK still signs and retries. Its retry quota is off, because a throttling source would exhaust it.

**A page has only what the listing shows.** The first plan described each version before its append, with up to 4 requests. The description now arrives with the bytes, on the storage node. HeadObject and GetObject omit locks and tags
without an error if the credentials lack the permission, so their absence alone proves nothing.

**Sizes from GetObjectAttributes, bytes by `Range`.** The first guess, `partNumber` for both, fails at MinIO for parts with gaps. AWS lists sizes only for uploads with a checksum, so HeadObject by part number remains for those.

## Model

`importscan/model_test.go` runs the real scanner and comparison on 2 keys with equal dates. The source makes any 3 changes: a new version, one beneath the newest, a null version with new or equal content, or any removal,
also of a locked version. Pages have any size, a crash can follow any step, and the final pass can begin at any step. A source that repeats a key after a lost marker has 261,008 states, and one that omits the rest
230,503; each takes 3 s. The only accepted skip is a locked version that the source has removed. 11 seeded omissions are detected. Not modeled: the inbox, copies, tags, changes of locks, and several spans. An exhausted gap
and empty pages have unit tests.

The model has no inbox, so `TestImportEndsWithTheSourcesHistory` runs the real pass on the real state machines. The source changes between any two calls, commands and answers are lost, ranges split, and a former controller runs beside
the current one. It requires the exact history and the exact list of skips. It failed for each of three seeded bugs: a resumption without an empty inbox, an earlier pass taken as final, and a comparison that ignores locks.

Under the race detector it also found a real one. A former controller finished the last page before the current one had read it, and the current one then waited forever for its own release. A link never met this, because its next append fails.
A session now fails when a page that it knows of is gone.

## Spans

The controller knows nothing of the source's keys, and S3 has no call that samples them.

| Option | Verdict |
|---|---|
| Sample once at the start, and store a cursor for each span | The first sketch. Any fixed division leaves one long span at the end |
| List with a delimiter | Needs slashes, and a flat prefix has as many pages as the bucket |
| Bisect the key space | A common prefix of 30 characters takes about 200 requests to pass |
| **Split a running span whenever fewer than 16 run** | A binary search over the length of the current key's prefix finds the next subtree in about 5 requests. Any split key is correct, so a failed request costs nothing |

**The cursor is the set of intervals that remain.** A finished window is subtracted from it. So a split needs no command, a resumption starts one span for each interval, and the set never has more intervals than there were spans.

With pages of 50 among 100,000 keys and equal latencies, 16 spans list 6.3 to 7.9 times as fast as one, for counters, digests, a tree of hosts and an uneven tree (`TestWalkerListsAnyLayoutInParallel`). A bucket that small spends much of its time
on the searches. This is simulated time; no real service was listed at that scale.

A window without changes stores the cursor at most once a second. Otherwise a pass over an unchanged bucket would write 1.2 million pages.

## Skips

The number of skips has no bound: a bucket can have millions of archived versions.

| Option | Verdict |
|---|---|
| In the control record | Every append would rewrite them |
| In the controller's memory | A failover during the final pass would forget one, and `finish` would succeed |
| In the append or the release, atomically | A release of 16 pages could carry 20 MB |
| **Records under the control record, named by a digest of key and ID** | The command is idempotent, so it only has to precede the step that passes the version. The reread adds to the final pass's list without duplicates |

The list of the last pass that has ended stays until the next has ended, because a report would otherwise be partial most of the time.

**A removal must not fail silently.** The first version took a lock from its date. But a retention also ends by the cluster's uptime, and a recovery holds all deletions, so a range could refuse a removal that the pass had counted as done.
A scan now returns the uptime before which the range would refuse.

**A version that vanishes during the final pass is a skip.** The plan repeated the pass. A source that lists a version and never returns it would then keep `finish` from ending.

## The cutover

- A pass is final only if it began under the request's random ID. A repeated command has a new ID and begins again, because the operator may have stopped another writer meanwhile.
- The request outlasts the command, so a controller's failover or a closed terminal does not lose it. That made a trap: an operator who gives the cutover up and restarts the writers would get a promoted bucket, which no import can resume.
  `finish --abort` withdraws it.
- Two waits for the archive precede the first write. That for the bucket's ranges keeps a recovery from losing the last pages, which no pass would repair. That for the system range keeps it from bringing back the passes.
- The reread walks the source's listing, not only the local versions. That costs one request in 3,000 more, and finds what a forgotten writer has added since the final pass.
- The source is part of the bucket's link, and travels sealed in each request to a storage node. In the cluster configuration, 3,000 imports would exceed its 1 MiB, and every node would fetch it at each change of credentials.

## What the status got wrong

- **The version count was a sum over the pages**, minus the omitted versions. It was off by one in 1 of 12 runs against MinIO with kills. The likely cause: a storage node had sealed a copy, the source removed the version, and a later attempt reported it as gone.
  The bucket's usage is exact, also after a recovery, and replaced two counters.
- **The remaining time counted finished pages.** The pages in flight share the storage nodes and end almost together: a copy of 97 MiB showed 0 for 24 s, then "2m12s left" a few seconds before its end. Received bytes now count too.
- **`blocked` flickered.** Each retry cleared the failure while the last pass had ended; a test on a busy machine found it. And a failure expired after 30 s, which is less than one attempt at a source that only the storage nodes cannot reach,
  so that mistake would never have shown.

The first pass has no total, so a second listing counts the source ahead of it. It begins after 10 s, because a shorter import needs no estimate.

## What remains

- One inbox serves all spans, so a failing version holds up the pages behind it.
- `start` checks the source only from the controller. If the storage nodes cannot reach it, the status shows that after two attempts, which take minutes.
- A pass lists everything, also for a source with a feed, such as another Rangestore.
