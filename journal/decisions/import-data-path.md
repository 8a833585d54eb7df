# The bytes and descriptions of imported versions

## Problem

The [plan](import.md) described each version before its page was appended: 4 requests in a locked bucket, and a fifth for the bytes. MinIO spends 600 to 800 µs on a small GET, more than a whole cluster here spends on storing it.
So the requests at the source are the limit, and with five of them an import would be slower than `mc mirror`. S3 also lists no MD5 of a part, which the copies of a [second site](second-site.md) rely on.

## Decisions

**The description comes with the bytes.** A GET's headers have the metadata, the checksum, the lock and the number of tags. A page therefore holds only what the listing shows, and the description waits in the copy's record
until `insertVersion` takes it. That is one request for a small version, and two if it has tags. It also leaves the controller only the listing, and gives failures one place. Describing ahead in batches, with a leased copy
as a side effect, was the alternative: it needed a second way to skip a version, for a fetch that fails later anyway.

**Headers are trusted after a probe.** A source omits a lock's header, without an error, if the key may not read it. So each batch of up to 256 versions first sends the explicit requests for one of them, and compares. Any error or
difference makes the whole batch use explicit requests. A policy that hides the locks of only some keys in a batch passes the probe. The [reread](import-reread.md) never trusts headers, and then reports those versions.

**The range verifies the parts.** The plan read the part records back to the controller. `SealCopy` has them at hand, and no part can be replaced between its check and the seal.

| The ETag | With a checksum | Without |
|---|---|---|
| Is the MD5 | Both must match | It must match |
| Differs, and the response names KMS | The checksum suffices | Two reads must be equal |
| Differs otherwise, as a Rangestore source's does after a consumed ETag | The checksum suffices | Skipped after a second attempt |

Apply sets `has_unique_etag` from the stored digests, so that `verify` and a second site know that the ETag is no digest.

**A copy names its version.** A null version has no tag, so its successor can get the same record key. The plan's remedy, an ETag in the record that `preparePage` compares, missed one order: a former puller's write can arrive after that
check, and the new fetch would take it for a duplicate. So `putCopy` and `sealCopy` compare too, and the later page wins.

**An unreadable version is skipped, and many block.** One damaged object must not stop 1.2 billion others, and a missing permission must not produce 1.2 billion skips. After an unexpected error the node asks for the bucket's versioning.
If that fails too, or the error was throttling, the page is retried. Otherwise up to 16 versions of a page are skipped by name.

## What failed, and wrong guesses

- **MinIO lists stored part sizes.** With SSE-S3, KMS or compression, GetObjectAttributes summed to 6,008,526 or 235 bytes for an object of 6,005,550, and all 15 such uploads of 54 test versions were skipped. HeadObject by part number
  has the real sizes. With that fallback all 54 arrived equal: PutObject, uploads and copies, with no checksum, CRC32 and SHA-256, from 4 drives. An encrypted upload whose part numbers have gaps should still be skipped; that was not tried.
- **A copy for a deleted bucket got `Conflict`.** The storage node then kept the stale bucket ID, and a new import under that name stayed blocked.
- **Splitting spans eagerly**, see below. Parallel listings were assumed to be free at the source.

## Each change by itself

`test/scale/cmd/importbench` on 4 cores of a saturated host, so CPU time per version is the measure. The metadata figure is the sum over the nodes.

| Change | Source | Before | After |
|---|---|---|---|
| The SDK's signer and retry policy without its operations, whose middleware was over 40% of the profile | Generated, 4 KiB; one pair | Storage 601 µs | 306 µs |
| Bloom filters for the copy and alias columns, and one lookup less | Generated, 100 bytes, 3 replicas | Metadata 279, 240 and 288 µs | 208, 208 and 237 µs |
| A span splits every 16 pages instead of at each: the first pass | MinIO, 30,000 versions; two pairs | MinIO 1,034 and 1,008 µs; 28.0 and 27.8 s | 897 and 896 µs; 24.8 and 24.1 s |
| The same: the final pass | | MinIO 261 and 290 µs; 8.5 and 10.5 s | 76 and 72 µs; 4.9 and 4.6 s |
| 16 reads at a time on each node instead of 64 | MinIO; one pair | 1,784 versions/s | 1,542; not kept |

One plain listing costs MinIO 60 µs a version. The later splits have a price where listings are cheap: in the walker's test of 2,000 pages, 16 spans reach 4.5 to 6.3 times the rate of one.

## Beside `mc mirror`

On 32 cores of an otherwise idle machine, before the change of the splits. MinIO had 4 cores and one drive, and the cluster shared 8 with `mc`. All files were on tmpfs. The two sizes ran at the same time.

| Data | Bare GETs | `mc mirror` | Import | Ratio |
|---|---|---|---|---|
| 50,000 of 4 KiB, in versions/s | 6,227, 5,198, 6,681 | 1,415, 1,570, 1,831 | 4,689, 4,248, 5,019 | 3.3, 2.7, 2.7 |
| 128 of 64 MiB in 8 parts, in MiB/s | 2,664, 2,915, 3,589 | 186, 488, 598 | No result, 852, 918 | 1.7, 1.5 |

The job's limit of 75 s ended the first large import, on a disturbed host, and all three small runs after their import, so those were not verified.
A verified run of the final code, with 20,000 versions and 4 cores for everything, reached 2,212 versions/s against 918 for `mc`. Its `finish` took 2.1 s, and its reread 12.7 s.

Small versions are limited by MinIO, whose cores were 90% busy. Large ones miss twice the rate of `mc`, because both are limited by the 8 cores: the storage nodes take 7.6 ms for each MiB, the same as for the uploads of `mc`,
to hash, encrypt and write three copies into tmpfs. The import only saves the 3.9 ms of `mc` itself. So a better ratio needs a cheaper write path, and a higher rate more nodes.

## 10 million versions

A generated source with 4 empty, locked versions for each key; 1 metadata node; 4 cores for everything, beside builds and other measurements. The first pass took 1,597 s, and the bucket split as it grew. Both listings were equal afterward. The metadata node had 1.0 GiB after
1 million versions, and peaked at 1,074 MiB; the storage nodes at 345 MiB. A run with 100 bytes in each version had the same peaks, and was stopped after 2.3 million, because its tmpfs would have filled.

## What remains

- The reread takes 3 requests for a version of a locked bucket, and so longer than the copy of small ones.
- Pages are applied one after another, and a new bucket has one range. A version still costs two lookups of its absent record on each replica.
- A probe that fails with a server error delays its batch by the SDK's retries, about a minute.
