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
needed no change: a part record without a garbage record is a reference. A later import implements `site.Source` and `site.ContentSource`.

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

## An unrelated memory peak

In 3 of 18 runs of `TestSecondSite`, one node of either role had a peak resident size of about 1.1 GiB, against 0.1 to 0.3 GiB for the others. The traces of the collector that were read show
a heap of that size only in the first 0.2 s of each process: the allocation of `tuneRuntime`, which should stay untouched. So the runtime probably still clears it now and then.

## What remains

- Pullers at the leaders of their buckets, and notifications in place of long polls, for 100,000 linked buckets.
- A scan has one span, and reads one page per round trip. Parallel spans would speed up a bucket of many small versions.
- Any `recover` at the secondary scans every linked bucket in full.
- Fetches compete as one tenant's uploads, and not in a class below all clients.
- Two pending pages with the same version, one from a scan and one from the feed, both fetch it. The later fetch fails, and its page is checked again.
- An SSE-C part whose record has chunk sizes blocks the link until `site skip`.
- An [import](import.md) needs more than a `site.Source`: a null version that replaces another one blocks the link.
