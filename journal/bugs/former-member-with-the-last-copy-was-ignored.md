# A former member with the last copy was never read, and its node could be decommissioned

**Found by** an independent check of the storage tier.

**Symptom.** A holder was replaced after the repair delay. Parity + 1 recorded members, including its successor, then lost their disks, and the former holder returned intact.
Every read got 503, no repair used that member, and `node decommission` of its node succeeded within a second.

**Cause.** Former members were searched, and held up a removal, only after a repair had finished with skipped chunks. With fewer members than data shards no repair finishes.

**Fix.**
- A former member holds up a removal while its volume has fewer complete online members than data shards. The empty member of a failed repair is dropped meanwhile.
- The planner remembers the slots of former members. If they suffice to make an unavailable volume readable, each is the target of an ordinary repair of its slot,
  also on a full disk or a decommissioning node. Such a target needs no other source.

**Cost.** A dead node with such a member stays `decommissioning` until it starts with an empty directory. A sole surviving copy counts as complete even if an interrupted repair
left it; only reads and `rangestore verify` find what it lacks. A volume without an online member therefore takes a former one only once its nodes have reported that all recorded disks are gone.

**Rejected on paper.** Adoption, as after a recovery, replaces a failed disk without making it unchecked. Blocking a removal beside every degraded volume would let one dead node block the decommission of another.

**Tests.** `TestNodeWithAFormerMemberIsNotRemovedWhileItsVolumeLacksSources`, `TestFormerMembersRestoreAVolumeWithTooFewRecordedMembers`, `TestFormerMemberThatLacksAChunkSuppliesTheOthers`.
