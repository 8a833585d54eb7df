# Importing a bucket with its history

**State.** The comparison (`internal/site/importscan`) and the S3 client (`internal/site/s3source`) exist. Nothing calls them, and no format has changed. The last section is the plan for the rest.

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
reported as unsupported. Not tried against a real service: throttling, TLS, KMS, MinIO's SSE-C, compression and erasure sets, and more than 1,000 parts.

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

**Locks and tags have their own requests.** HeadObject omits them without an error if the credentials lack the permission. So a version in a locked bucket costs 4 requests before its bytes, and otherwise 2.
That is the first thing to measure: a HeadObject that does return a lock or the tag count 0 could save a request safely.

**Sizes from GetObjectAttributes, bytes by `Range`.** The first guess, `partNumber` for both, fails at MinIO for parts with gaps. AWS lists sizes only for uploads with a checksum, so HeadObject by part number remains for those.

## Model

`importscan/model_test.go` runs the real scanner and comparison on 2 keys with equal dates. The source makes any 3 changes: a new version, one beneath the newest, a null version with new or equal content, or any removal,
also of a locked version. Pages have any size, a crash can follow any step, and the final pass can begin at any step. A source that repeats a key after a lost marker has 261,008 states, and one that omits the rest
230,503; each takes 3 s. The only accepted skip is a locked version that the source has removed. 11 seeded omissions are detected. Not modeled: the inbox, copies, tags, changes of locks, and several spans. An exhausted gap
and empty pages have unit tests.

## Plan for the rest

Each step can land alone. All formats belong to cluster version 5. Fields 743–769 and 773–799 were free.

### 1. Foreign IDs (`objectstate`, `keys`, `gateway`)

- Add `bytes foreign_id` to `VersionID`, `VersionDetails` and `ListEntry`. The sequence and a **random** tag stay the internal name, so copies, pages and divergence records do not change. A null version has no foreign ID.
  `insertVersion` gives a delete marker no details today, but it needs the ID too. The head stores none, so reads of the current version must take it from the record.
- The alias column is `0x28`, because the area's reserved columns are used up: raise `keys.LastColumn`, and extend `docs/formats.md`. Its record is the object key with the foreign ID as suffix, and holds the sequence and tag.
  It is in the key's range, so splits, snapshots and the archive need only know the column. `insertVersion` writes it, `removeVersion` deletes it, and `preparePage` rejects an ID that names another sequence.
- `gateway.ParseVersionID` refuses other texts, and a foreign ID can look like a local one: that of another Rangestore always does. In a bucket that was ever imported, send the text along, and let the range try the alias first.
  A new version takes the next sequence if its text is an alias of its key. Only `applyPage` may write the field, so no S3 request can forge one.
- Text is produced by `object.FormatVersionID` and `gateway.AppendListedVersionID`. `FormatVersionMarker` should keep the position, as `null.SEQUENCE` does, in a form that no imported ID may have. A foreign ID as marker resolves by the alias.
  The feed and the trace must carry the ID, or a second site of this bucket and a rollback report lose it.

### 2. Copies without known digests (`site/copy.go`, `site/fetch`)

`matchesVersion` and `checkParts` demand each part's MD5 before the fetch, and S3 has none to give.

| Version | Verification |
|---|---|
| PutObject | Unchanged: the ETag is the part's MD5, and the version's checksum is the part's. `putCopy` seals at once, so both must be known first |
| Multipart | List parts 1 to n with a size and the checksum's algorithm only. `StoreCopy` computes the digests. Then read the part records as `findAbsentParts` does, run `matchesVersion` and `checksum.Combiner` on those, and seal. On resumption a stored part counts by its size. After a mismatch drop the copy, fetch once more, then skip |
| ETag that is no MD5 (KMS) | Read once for the MD5s, pass them as listed digests, and set `has_unique_etag`, which `matchesVersion` already exempts. Do it only if the response names KMS, which `DescribeVersion` must still report. Otherwise a mismatch is damage at the source, and is skipped |

`SourceContent` needs the foreign ID and the ETag, and each part its offset. A `site.ContentSource` then concatenates `ReadPart`; it should read the parts of a batch concurrently, because each is a round trip.

**Trap: a stale copy of a null version.** A copy is named by sequence and tag, and a null version's tag is 0. If a page is dropped after its copy was sealed, and the source replaces the version by one of equal size, the next plan can choose the same
sequence. `prepareChange` then claims the old copy, and `insertVersion` compares only size and part count: wrong bytes. Store the ETag in `CopyRecord`, and drop a copy with another one.

### 3. The pass (`site`)

Give `Puller` a second appender in place of `runAppends`; an import is no `site.Source`, which has a feed and shared sequences. Fetch, release and apply stay, because an incomplete bucket releases each page by itself.

- For each window, read the local versions with the feed's `ScanVersions`, as `compareScanPage` does, and call `Compare`. If the window has too many local versions, end it at an earlier key.
- Removals are `CHANGE_TYPE_REMOVED` with a delete delay of 0. `CHANGE_TYPE_ABSENT` would only mark them as diverged. Confirm each removal of a version whose ID is not listed with a HeadObject: MinIO hides `d/x` as soon as `d` is written,
  and the import must keep it. Treat one that is still there as locked, and report it.
- `hasOtherNullVersion` rejects an addition while the old null version exists, and pages are prepared ahead. So an addition with the ID of a removal waits until the page of that removal is **finished**.
- `Compare` must see every earlier plan of its keys. A new puller, and a new pass, first wait for an empty inbox. The cursor advances in the append of a window's last page.
- `ErrVersionGone` omits the version. In the final pass it means that the source still changes, so that pass must repeat. `ErrUnsupported` and the plan's skips go into a list under the control record, with the pass's number, in the same append.
  What `preparePage` rejects, such as a retention beyond the maximum, blocks the import like a link. Any other error restarts at the cursor, and `ErrInconsistentListing` that repeats there must show as blocked.
- A key with more than 2^20 versions fails the scanner. Report it, and continue with a scanner after that key.
- `PullCursor` has one scan position. 1.2 billion versions need a list of spans, each with a scanner; a span ends at the first key beyond it.
- Call `OpenSource` for each pass, because object lock can be enabled later. Give each request a timeout, and each body one for a stall.

### 4. Where it runs (`controller/sites`)

At the controller, as an `agent` whose link has an import in place of a peer: role secondary, epoch 0, incomplete. `openSource` and `Fetcher.OpenSource` choose by that, and exchanges skip it. The endpoint and the sealed credentials go into
`SiteConfig`, and must be replaceable, because they expire. Bytes pass only through the storage nodes. But descriptions are 2 to 4 requests a version, too many for one process, so the `Dispatcher` should send them to the storage nodes in batches too.
`finish` records that a new final pass must begin (the model detects one that continues the running pass), and then promotes. That takes an epoch of at least 1, so later writes are newer than all imported versions.

### 5. The reread

Listings show no locks, tags or headers, so after the final pass `DescribeVersion` runs again for every version, and yields `CHANGE_TYPE_RETENTION_SET` and `CHANGE_TYPE_TAGS_SET`. `mergeLock` already never weakens a lock, and adds a hold.
A null version that was replaced with equal content and date can differ in its headers, which no change type updates: add it again.

Build it **before the promotion** first, which needs no change of apply, but makes the cutover as long as the reread. For large buckets it must follow the promotion. That needs three rules: `getReplicaBucket` accepts pages with only these
two types on a primary that rereads; `removeVersion` and lifecycle refuse versions of epoch 0 meanwhile; and a flag in `VersionDetails` keeps tags that a client has set here. Model that step before building it.

### 6. Commands and tests

`import start`, `status`, `finish` and `cancel` come last, with the guide, the credentials file and a MinIO step in CI. `importscan`'s model has the histories for a property test on the real state machines of `site/helper_test.go`.
When a test fills MinIO with boto3, remove `Expect: 100-continue`: with it, a script that wrote empty objects stopped after 4 keys, and without it, it completed.
