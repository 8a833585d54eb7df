# One uncommitted chunk kept a former member out of its slot

**Found by** an independent check of repair.

**Symptom.** At 4+3, a holder and the gateway died during a PUT, and the holder was replaced. Its successor and 3 other holders stopped, and the former holder returned.
An earlier object had 4 intact shards online, and stayed unreadable for the 120 s observed. c72b3e0 does the same.

**Cause.** Without enough sources, any skipped chunk failed the swap while the slot's recorded member was unreachable. The interrupted write was such a chunk.

**Fix.** The swap proceeds if the owner ranges have answered that no skipped chunk is referenced. The replaced member stays in the record as unchecked,
so its shard is copied back if the chunk commits later. The original case reads after 8 s, also with deleted files instead of the 3 stopped holders.

**Cost.** The volume stays degraded at least until that member returns or the chunk is reclaimable.

**Test.** `TestUncommittedChunkDoesNotKeepAFormerMemberOutOfItsSlot`, which also commits the chunk after the swap.

## Open: a former member that lacks a referenced chunk

An old image that lacks a referenced chunk is still refused, so the chunks that it has stay unreadable until the successor returns.

**Rejected on paper.** Allowing that swap too. The target of an interrupted repair looks the same with a single shard, and would displace a complete member that is only restarting.
Its return would then restore no read until all shards were copied back. `TestFormerMemberThatLacksAChunkSuppliesTheOthers` requires the refusal.
A fix needs reads from members outside the record.

**Test.** `TestKnownIssueIncompleteFormerMemberAwaitsItsSuccessor`.
