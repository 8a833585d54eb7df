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

## Second pass

| Fault | Kind | Evidence | Fix |
|---|---|---|---|
| A bucket whose object lock was lost accepted the suspension of versioning. A PUT then replaced the locked null version, despite the hold. | Early release | 4 of 4 recoveries; refused in both later ones that lost the lock | The hold exempts only buckets that never had versioning. |
| All nodes restarted 10 years ahead, and `clock confirm` corrected that. The next two recoveries printed 2037 as the start of the loss. | Wrong answer | 2 of 2; 0 of 2 after the fix | Times of one history are ordered by uptime, and the time of a superseded state is ignored. |
| An archive volume that lost all its disks kept the cluster critical, although the ranges had new bases. `recover` did not end within 90 s. | Outage | 4 of 9 nodes erased; healthy within 10 s after the fix, also with 4 of 12 dead and decommissioned | The planner makes it a tombstone, and adopts a member that returns. |

- **Suspended buckets** now refuse overwrites during the hold. A flag for suspensions after the recovery would spare the older ones, but misses one that precedes the reconciliation.
- **Times.** The first fix capped every wall time by that of the blob with the highest uptime. A rolled-back system range lowers the uptime, so that could prefer an abandoned history. Uptimes are compared only within one.
- **Volumes.** Retiring every archive volume with too few members would also retire those whose adoption is half done.

| Check | Result |
|---|---|
| 10.5 minutes of overwrites and deletions of 1,500 keys, 48,000 requests | 3 volumes throughout. From minute 2 the archive held 3.3 to 6.2 MB with redundancy, with a slight upward trend. |
| 6 idle minutes afterwards | 2.95 to 2.98 MB from the second minute on |
| Storage tier down for 160 s, under 77,000 tag writes of 4 KiB | No request failed. The log was released at 128 MiB. Metadata disks stayed under 553 MiB and processes under 591 MiB. The lag was under 3 s 1.3 s after the return, and a recovery had all 600 tag sets. |
| Tokens, consumed ETags, quotas, usage and 10-minute locks across 8 recoveries, with clocks correct, 10 years ahead, and an hour behind or ahead | Archived outcomes were repeated, and no lock ended early. A lost write executes again. |
| Median wait for the archive, two runs of 20 | Reusing a name: 131 and 140 ms, against 21 and 27 for a new one. Enabling object lock: 126 and 134 ms. The request already triggers a tail, so nothing was changed. |
| 256 MiB disks at 95%, then tags and empty objects | The archive filled them, and deleting the large objects freed nothing for 75 s. With a new disk on two nodes, the space was free after 4 s. |

## Third pass

It read the source, and ran no new history on a cluster.

| Fault | Kind | Evidence | Fix |
|---|---|---|---|
| An upload whose completion was lost is open again. A client's abort during the hold turned the parts of that acknowledged, possibly locked version into garbage. | Lost data, within the reported interval | State machine test | Buckets that ever had versioning refuse to abort uploads from before the recovery until deletions resume. |

Read without a finding: every removal of a version passes the hold in `removeVersion`, a bucket with a version or upload cannot be deleted, a second recovery renews the hold,
and `resume-deletions` names each range's epoch. Retiring an archive volume deletes no blob, and `recover` lists blobs from the disks, not from the volume records.

Left to the fourth pass: uploading a part number of such an upload again, or completing it with fewer parts, still discarded parts. Both need a client that continues an upload which it has completed.

## Fourth pass

It read the source, and reproduced each fault in a unit test, not on a cluster. All three affect only changes within the reported interval.

| Fault | Kind | Fix |
|---|---|---|
| During the hold, a part with other content or a completion with fewer parts discarded parts of an upload whose completion was lost. | Lost data | Both get 403. A part with the same MD5 is accepted, because clients retry parts across the outage. |
| A rebuild replayed a deposed leader's uncommitted abort, although its successor may have completed the upload. | Lost data | The log ends before such an abort. |
| An unconfirmed replica of a later term counted as proof that a deposed leader's entries were committed, so a refused deletion could be replayed. | Early release | Only replicas whose last term is no later count. |

Suspending garbage collection during the hold was rejected: no request can restore a discarded part. The price of the refusal is that a client which really changes a part must start a new upload.

Left: a rebuild still replays an uncommitted part replacement or completion. That discards bytes only if the client sent different content or part lists to two leaders.
Ending the log at every such command would discard nearly all of a survivor's unproven log.

## Left

- The collector's memory still grows with the blob count, and its pause, about 2 minutes at 410,000 blobs, delays the audits.
- If fewer than two storage nodes are under 99.9% full, no deletion frees space until disks are added. Metadata that grows by about 2 to 5% of the disks gets there.
- With more failed nodes or disks than parity shards, however large the cluster, listings are incomplete, and `recover` often needs `--accept-loss`.
- While a volume is unreadable, `recover` rebuilds the ranges, but does not consider the cluster to be serving.
- The hold on the Raft log is bounded for each range, not for the store. After an outage the held steps are archived even if a new base supersedes them: 246 MB for 600 objects.
