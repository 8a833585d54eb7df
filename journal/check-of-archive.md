# Independent check of the archive and of reconciliation

The source was read first, and operators' histories were then run on real processes.

## Faults

| Fault | Kind | Evidence | Fix |
|---|---|---|---|
| Versioning, object lock and a COMPLIANCE retention were set just before a disaster. Afterwards a PUT replaced the null version, and a DELETE removed it, despite the hold. | Early release | First attempt | Object lock is enabled only once the bucket's versioning is archived. The hold covers null versions wherever versioning is enabled. |
| A bucket was deleted, and its name reused, within the lag. The name returned to the deleted bucket, whose customer then read what a key with a wildcard grant wrote there. | Wrong answer | 10 of 18 names; 0 of 18 after the fix | A name is reused only once the deletion is archived. |
| While any storage node was down, a lost blob was listed as unavailable, and never replaced. With more nodes down than parity shards, no audit ran. `status` showed a lag of 1 s. | Lost data, after a later disaster | Tests; with 4 of 10 nodes erased, 7 ranges now write a new base | A blob that stays unreadable for 5 minutes counts as lost. |
| A lost blob was noticed after up to 5 minutes, and a lost tail never. Every store listed the whole archive. | The same, for minutes | Tests | Only the collector lists, and answers the stores' audits in each pass. A log replaces a lost tail. |
| Garbage in a volume whose record is a tombstone was retried forever. | Leak | By reading | A tombstone has nothing to delete. |

## Options

- **The null version.** Holding all null versions stops every overwrite in unversioned buckets, so operators would end the hold at once. Waiting for the archive between recording the
  change and distributing it blocks the bucket's queue, and reconciliation, for as long as the storage tier is down. Waiting before the change needs no state, and can fail with 503.
  The same wait serves reused names. It makes two rare requests depend on the archive.
- **Unavailable blobs.** Replacing them at once would rewrite the whole archive whenever a rack reboots, or a listing times out.
- **Closing the deletion gate sooner after a loss** gains little: the lost blob already held deletions whose bytes are gone.

## Tried in vain

Each of these histories ended with erasing all metadata disks, `recover`, and reading back the acknowledged versions.

- Four of 5 storage nodes restored from old images, one after another.
- Seven of 8 storage nodes replaced, decommissioned and erased under load.
- The disk of each of 3 nodes drained and removed under load.
- Clusters with 2 and 3 storage nodes, which also reclaim. With 1, neither objects nor blobs are written, and `status` says so.
- A rolling upgrade from 1a5c041, its rollback, a second upgrade and `upgrade finalize`. Deleted bytes were reclaimed at all 7 stages.

Ten recoveries of the system range, the volume range, other ranges or all, under overwrites and deletions with a reclaim delay of 1 s, left no listed version unreadable and reused no version ID.

A leader was paused, its successor killed just after a write, and the leader resumed 15 s later. `recover` printed a correct time in 4 of 4 runs. The race remains possible, and the manual states the assumption.

## Left

- The collector's memory still grows with the blob count, and its pause, about 2 minutes at 410,000 blobs, delays the audits.
- If fewer than two storage nodes are under 99.9% full, no deletion frees space until disks are added.
- With more failed nodes or disks than parity shards, however large the cluster, listings are incomplete, and `recover` often needs `--accept-loss`.
- While a volume is unreadable, `recover` rebuilds the ranges, but does not consider the cluster to be serving.
