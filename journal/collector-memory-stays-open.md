# Open: the memory of the archive's collector grows with the blob count

- **Found by** a benchmark: at 410,000 blobs a pass allocated 1.1 GB.
- **Cause.** A pass holds the listing of the whole archive, the cached inventories of its members, and a summary of each blob.
- **Designed, and rejected without being built.** A pass could keep all manifests and tails, and take the logs and pieces of one share of the ranges at a time. But members index shards by write ID, and a
  blob's name is only in its header. Each share would read every header of every member, without the cache, so the work would grow with the square of the blob count. A pass that exceeds its
  10 minutes answers no audit, and lost blobs would go unnoticed.
- **Shares would not bound it either.** A tail has segments of every range of its store, so it can be deleted only after all shares. Tails would pile up for a whole cycle, and they lengthen the cycle.
  The durability of a base also depends on its pieces, which decide about the blobs of its ancestors in other shares.
- **Smaller records** only move the limit.
- **What a fix needs.** An index by name, so that a pass can stream one range after the other: on the storage nodes, as a new stored format and request, or in a temporary database of the collector.
  Both replace the code that decides each deletion, where a mistake loses the archive.
- **Test.** `TestKnownIssueCollectorHoldsEveryBlobInMemory`.
