# A second site that is always restorable

## Problem

All backups were in one cluster, and no tool could copy them with their version IDs, which the manifests name. Replication in S3 and MinIO works key by key, so a small manifest
overtakes its large image. A restore from such a copy fails exactly when it is needed. The copy must also protect against its own source: whoever holds the primary's secret must
not be able to remove a locked version at the secondary.

## Design

The secondary pulls. The primary has no credential that writes there, and its writes never wait for the link. The package comment of `internal/site` has the six steps.

**Why an inbox, and not applying each change when its bytes arrive.** That is the behavior of the peers, and is the seeded bug of `TestSecondSite`. Applying cuts in order is not
enough either: an image and its manifest can be in one cut and in two ranges. So pages are released as a unit, and a gateway holds an answer until the release that it reflects has
finished. The release is the commit point, which lets a forced promotion finish without the primary.

**One path for outside versions.** `applyPage` is the only function that inserts them. It uses `saveVersion`, `removeVersion`, `replaceRetention` and `replaceConsumedETag`, so usage,
traces, garbage and the lock check are those of client writes. A copy is an ordinary upload, or the part record of a PutObject, so the sweeper, repair and the reference scan
needed no change: a part record without a garbage record is a reference. An [import](import.md) takes the same path.

## Choices that differ from the first sketch

| Question | First sketch | Built | Why |
|---|---|---|---|
| Where pullers run | At the leader of each bucket's first range | All at the controller | The bandwidth limit, the health checks and the exchange of states need one view. Bytes do not pass through it. Every step is a compare-and-set, so pullers can move later without a change of format |
| How the secondary learns of changes | The primary notifies it | A long poll for each bucket, and one exchange of all states each second | Nothing to acknowledge or repeat. It costs a connection for each bucket, which suits thousands of buckets but not 100,000 |
| A gap while the inbox has pages | Omit equal versions unless their key has a change in the inbox | Drop the unreleased pages, and scan their keys too | That test needs an index of the inbox. The model detects the variant that forgets those keys |
| The final cut of a demotion | A marked segment | Any cut that was opened after the demotion was read as published | No state in the feed |
| Retention changes | Applied at once | In their page | Nothing at the secondary removes a version but a later page, so the delay is harmless, and there is one path |
| Progress at the primary | Stored | In the controller's memory | It is only shown. `site wait` asks again |
| The key of an SSE-C version | The version names its cluster | The gateway tries each known subkey against the verifier | The verifier already identifies the key, and the record stays as it is |
| Dates | The source's uniqueness | Always shared | The source's retired dates are not known here. A wrong 304 is worse than an extra 200 |

## What failed, and wrong guesses

- **Asking whether the version exists before listing its parts.** A missing version postpones the release to a later cut. A bucket with a steady stream of short-lived versions would
  have one before every cut, and never release. The source now serves the parts of a removed version until they are reclaimed, and the existence check follows only a failed fetch.
- **Keeping the round after missing bytes in the puller's memory.** Extending the model showed that a backfill releases pages without a cut, so the next puller would not fetch that
  page again, and would complete at too early a cut. The round is in the released progress now.
- **A deterministic ID for a copy**, which would save the copy record. A dropped copy's garbage record would then own the parts of its successor.
- **`deleteVersion` for removals.** It gives the next older version a locally derived ETag and stores it, so the sites would differ for good after a replay of older changes. A
  secondary replaces a consumed ETag only in the head, and takes the record's from the source.
- **Reading a prefetched part by its number alone.** An SSE-C part that is sent again has the same ETag and other ciphertext, which the receiver cannot verify. The source now
  compares the cipher's write ID too.
- **A context value to mark incomplete responses** would cost every request an allocation. The gateway keeps the time of the last such answer for each secondary instead.
- **A scan position that names the next version.** It is right for the site that returns it. But the other site continues at the same position, and so skipped its own versions
  before that one: a comparison kept a removed version, or did not fetch a missing one. The cluster tests had no page boundary, and the model has no windows.
  `TestSecondaryIsAlwaysAtACut`, with pages of 1 to 8 changes, found it in its first run. A position now names the last returned version.
- **Adopting any epoch of the peer.** A hostile primary could claim the last one, and so prevent a promotion. The last two are reserved.

## Models

`internal/site` has two, as tests. The secondary's covers a split at any step, a gap, a recovery, missing bytes, repeated commands and a reader, in 1.4 and 1.6 million states, and
detects 11 omissions. The roles' covers any order of demotions, promotions, fences and failback up to epoch 4, in 77,000 states, and detects 5. A first instance with 3 segments
missed 6 omissions, because no key changed only between two cuts. One with the reader and the faults together had 5 million states and took 42 s with its omissions, so they are separate.
Not modeled: the composition with the feed, copies, locks, and the windows of a scan. The package's other tests run the puller on real state machines for the last three.

## Many buckets, and parallel scans

**3,000 links at one controller.** Two sites of 1 metadata and 3 storage nodes shared 4 cores of a busy host; one run, with empty buckets. `replicate --all` took 17 s, and `wait --all` 37 s. A write to each of 50 buckets was readable at the secondary after
1.9 s (p50) and at most 2.7 s. While idle, the primary used 1.3 cores for the polls and the secondary 0.2, whose controller had 559 MiB and 3,100 connections. So the long polls suffice at this size, and stay.

What would not have held is a backfill of full buckets. Each scan may lead by 4 MiB of changes, whose pages the controller holds decoded: over 12 GB for 3,000. That is computed, not observed. Now 16 scans of a peer run at a time.
With that bound, a second run of the empty buckets took 16 s and 40 s, and had the same lag and memory, and 1.5 idle cores at the primary.

| Bound | Verdict |
|---|---|
| A budget for the pages in memory | A small page of the feed would queue behind the backfills' |
| A slot for each session | Blocked links would take turns, and each fill its inbox |
| **A slot until the scan's pages are finished** | It outlasts failures, so 16 blocked backfills stop the others. Scans for a gap have their own slots |

**Spans.** One page for each round trip of 80 ms is at most 51,000 versions a second, or 6.5 hours for 1.2 billion. From cluster version 6, a scan reads a page of up to 8 spans at once, and appends them before it reads the feed again, so the invariant holds unchanged.
The import's search for a split key would cost a full page for each probe here. But this source accepts an end key, so an empty span costs only an empty page, and a span splits blindly, after the shortest prefix of its last page.
In simulated time, 500 pages take 5.4 to 6.0 times fewer round trips, for 9 to 28% more requests (`TestScanReadsSpansInParallel`). It was not measured on processes. The backfill of 13,100 versions/s on 4 cores was far below the old limit, so it cannot gain there.
A gap joins the spans, and compares the keys between them again.

**A stalled feed** showed nowhere: the secondary knew of no change, and so had no lag. The collector cannot report its own absence. The leader of a range with waiting changes already requests a round each second and gets the last cut in return, so it reports `feed_stalled`.

## An unrelated memory peak

In 3 of 18 runs of `TestSecondSite`, one node of either role had a peak resident size of about 1.1 GiB, against 0.1 to 0.3 GiB for the others. The traces of the collector that were read show
a heap of that size only in the first 0.2 s of each process: the allocation of `tuneRuntime`, which should stay untouched. So the runtime probably still clears it now and then.

## Filling a link

Earlier backfills were too short and had too few cores to show a limit: `site replicate`, the cuts and `site wait` take about 4 s whatever the size. `sitebench -link-rate` now gives the proxy a capacity. With 16 cores, 80 ms and 2.5 Gbit/s, 7 GiB
in parts of 8 MiB took 30.1, 28.1 and 29.2 s, where the link alone needs 24 to 25. Parts of 4 KiB, without a limit, arrived at 59, 88 and 80% of the rate at which 1,000 agents had written them. The fetch path needed no change for either.
A faster link was not tried. The first proxy used a `rate.Limiter`, and passed 148 MiB/s through a link of 119, probably because concurrent callers reserve with times that are out of order.

## What remains

- Pullers at the leaders of their buckets, and notifications in place of long polls, for 100,000 linked buckets.
- Any `recover` at the secondary scans every linked bucket in full.
- Fetches compete as one tenant's uploads, and not in a class below all clients.
- Two pending pages with the same version, one from a scan and one from the feed, both fetch it. The later fetch fails, and its page is checked again.
- An SSE-C part whose record has chunk sizes blocks the link until `site skip`.
