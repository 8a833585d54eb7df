# Open: the memory of the archive's collector grows with the blob count

- **Found by** a benchmark: at 410,000 blobs a pass allocated 1.1 GB.
- **Cause.** A pass holds the listing of the whole archive, the cached inventories of its members, and a summary of each blob.
- **Shares are slow.** A pass could keep all manifests and tails, and take the logs and pieces of one share of the ranges at a time. But members index shards by write ID, and a
  blob's name is only in its header. Each share would read every header of every member, without the cache, so the work would grow with the square of the blob count. A pass that exceeds its
  10 minutes answers no audit, and lost blobs would go unnoticed.
- **Shares would not bound it either.** A tail has segments of every range of its store, so it can be deleted only after all shares. Tails would pile up for a whole cycle, and they lengthen the cycle.
  The durability of a base also depends on its pieces, which decide about the blobs of its ancestors in other shares.
- **A prototype needed more memory.** It took the logs of one share of the ranges per pass, with 32 ranges that each commit once a second for 15 simulated minutes. The peak count of summaries and
  their tail entries was 1,906 without shares, and 29,394 with 4, because tails were hardly ever deleted. Remembering covered segments across passes gave 2,552 with 4 shares and 6,408 with 16.
  That is also unsafe: it deletes a tail whose log was lost since that pass. Logs are few at this size, so this shows the cost of shares and not their gain. The listing itself stayed unbounded.
- **Smaller records** only move the limit.
- **What a fix needs.** An index by name, so that a pass can stream one range after the other: on the storage nodes, as a new stored format and request, or in a temporary database of the collector.
  Both replace the code that decides each deletion, where a mistake loses the archive.
- **Test.** `TestKnownIssueCollectorHoldsEveryBlobInMemory`.
