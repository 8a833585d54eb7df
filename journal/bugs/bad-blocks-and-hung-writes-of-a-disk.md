# A bad block kept a volume degraded

**Found by** an independent tester.

**Symptom.** If the last block of a member was unreadable after all nodes had lost power, its volume stayed degraded and `safe-to-stop` failed, although every version was readable.

**Cause.** A power loss begins a quarantine, and the unread block might be the last copy of a quarantined chunk. Keeping it and reporting damage were one state.

**Fix.** The block stays, but a member that is proven to have every referenced chunk counts as complete. That needs a quarantine as the only reason to keep the block, and no digest that shows a record in it.
The controller repairs the member every 30 s: that restores a hidden chunk once the block is readable, and discards the block once the quarantine has ended.

**Rejected.**

- Discarding the block: if the other members are old images, it can hold an acknowledged write.
- Moving the member: a cluster of three nodes has no other disk, and the former member would block the same checks.

**Cost.** The member's deleted shards are not compacted meanwhile.
A member whose digest shows a hidden record, or whose whole file is unreadable, still keeps its volume degraded.

**Test.** `TestUnreadableLastBlockIsKeptWithoutDegradingItsVolume`, in which the block does hide the last copy of a quarantined chunk.
