# Bit rot in a member's last batch dropped a shard silently

- **Found by** a review of this journal, which listed it as a known limit of the member format.
- **Cause.** After a crash, any record of the last batch that failed verification counted as a torn write. If no other member had the chunk, nothing named its loss.
- **Fix.** A record without a sector of zeros, in a batch with an intact trailer, has reached the disk whole. If it fails, its shard is indexed as damaged, or reported as a lost record.
  A first version looked for blocks of zeros, and failed the crash test, which tears at sectors.
- **Cost.** A file system that exposes stale data after a crash makes an unacknowledged shard count as damaged. If no peer has it, the volume is degraded until the commit floor passes.
- **Remains.** Damage that zeroes a sector, or hits the trailer, still looks like a torn write. The comparison after every restart restores such a shard, and the volume is degraded until then.
- **Test.** `TestBitRotInTheLastBatchBeforeACrashIsReported`.
