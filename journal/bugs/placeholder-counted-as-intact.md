# A lost shard counted as intact after a crash and a damaged footer

**Found by** an independent tester, from a lead in this journal.

**Symptom.** Every member crashed between the placeholder of a lost shard and its damage mark, and later had a flipped bit in its footer. `status` was healthy.

**Cause.** The load after the crash found the damage, but stored it only in the footer. A load without that footer does not read the payloads of synced records.

**Fix.** A load verifies every payload of a placeholder's size, which is one byte. That also covers the files that earlier releases have written.

**Rejected.** Writing both records in one batch, which can be torn, and does nothing for existing files.

**Cost.** None measurable: that byte follows the header, which the load reads anyway.

**Test.** `TestPlaceholderWithoutItsMarkStaysDamagedWithoutAFooter`.
