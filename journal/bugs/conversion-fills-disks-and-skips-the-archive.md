# A conversion fills the disks, and skips the archive

**Found by** an independent tester. **Open:** no fix has been tried.

## A conversion can fill the disks

**Symptom.** With disks over about 80% full, a conversion can take them to 95%. Writes then get `507` until the old shards are reclaimed, after `reclaim-delay`. Nodes with many large disks are less exposed.

**Cause.** Tasks start by the last reported fill, and reserve no space for their volumes.

**Test.** `TestKnownIssueConversionFillsTheDisks`.

## A conversion skips the volumes of the metadata archive

**Symptom.** `status` calls all volumes converted, but a decommission is refused, because an archive volume needs as many nodes as the former code.

**Cause.** The conversion neither moves nor counts archive volumes, and an idle range keeps its snapshot.

**Test.** `TestKnownIssueConversionSkipsArchiveVolumes`.
