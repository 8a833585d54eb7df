# Queued bucket changes were dropped, or accumulated

**Found.** An independent check of the object state machine, with one range of a bucket unavailable. A lifecycle rule and its deletion both got 503; after a restart of the gateway only the rule was applied. And 9,000 abandoned CreateBucket requests to that bucket made changes and `If-Match` writes of other buckets fail.

**Cause.** A change behind a pending one lived only in the controller's memory, for as long as its connection. So it was lost with the connection or the term, and otherwise held a handler and a place in the queue that all buckets share.

**Fix.** A request ends after 30 s and leaves the queue. From cluster version 4, a change that has waited for 1 s is stored in the system range, and stored changes run in order before any newer one, also under a new controller. A bucket stores at most 64; further ones get `409 OperationAborted`. CreateBucket on an existing bucket gets its outcome instead of being stored. Merging a change into the pending one would have needed no queue, but object lock may begin only after every range has versioning.

**Test.** `TestQueuedChangesOutliveTheirRequestsAndTheController` and `TestChangesOfAnUnavailableBucketDoNotAccumulate` in `internal/controller`.

**Cost.** One read of the system range per change. Before `upgrade finalize`, a queued change is dropped with its request.

Enabling object lock was at first not stored if it fails its own wait for the archive: a stalled archive would then block every change of the bucket.

Storing it after that failure was tried. It then survives a stall of 12 s, blocks the bucket's other changes for that long, and is dropped at the 60th attempt as before. Without that limit, a stalled archive would keep a lifecycle rule from being deleted. Letting other changes pass would enable the lock, which cannot be undone, after later acknowledged changes.

Retrying it until another change of the bucket arrives was considered, and not built. It would still be dropped then, and could otherwise enable the lock days after its 503.

**Resolved later.** The objections all concern order, and order matters only among changes that do not commute. The lock is now stored and retried without a limit.
A list of changes whose outcome is the same on either side of it may pass, lifecycle rules among them. All others wait, so it never overrides a later retention,
follows a suspension of versioning, or reaches another bucket of its name. It can take effect long after its 503, as every stored change can.
`TestObjectLockIsEnabledByItselfAfterA503` stalls the archive for 20 minutes, across a failover.
