# One member file blocks a repair or a drain

**Found by** an independent tester. **Open:** no fix has been tried.

## Hung reads of one file block the repair of its volume

**Symptom.** If reads of a member file hang while its disk still takes writes, the disk stays in service, and no other member of that volume is rebuilt.

**Cause.** The watchdog does not time reads, and a repair fails if one source cannot be listed.

**Test.** `TestKnownIssueHungReadDoesNotFailItsDisk`.

## A damaged member of a retired volume blocks a drain

**Symptom.** A disk returns with a member of a retired volume that has no intact shard. Its drain or decommission never ends, and `status` gives no cause.

**Cause.** The drop keeps a member of a retired volume that has shards, and the adoption needs an intact one.

**Test.** `TestKnownIssueDamagedMemberOfARetiredVolumeIsNeverDropped`.

The first test shows only that the disk is never failed. The repair's own timeout is a minute, which is too long for a unit test.
