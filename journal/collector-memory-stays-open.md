# Open: the memory of the archive's collector grows with the blob count

- **Found by** a benchmark: at 410,000 blobs a pass allocated 1.1 GB.
- **Cause.** A pass holds the listing of the whole archive, the cached inventories of its members, and a summary of each blob.
- **Designed, and rejected without being built.** A pass could keep all manifests and tails, and take the logs and pieces of one share of the ranges at a time. But members index shards by write ID, and a
  blob's name is only in its header. Each share would read every header of every member, without the cache, so the work would grow with the square of the blob count. A pass that exceeds its
  10 minutes answers no audit, and lost blobs would go unnoticed.
- **What a fix needs.** An index by name on the storage nodes, which is a new stored format and a new request.
- **Test.** `TestKnownIssueCollectorHoldsEveryBlobInMemory`.
