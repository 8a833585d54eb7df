# A version had another ETag at each site

**Found by** an independent tester's load.

**Symptom.** A lock had ended at the primary, but not at a secondary that had been stopped. A deletion replaced the consumed ETag of that version. The sites then differed for good, and `site diverged` was empty.

**Cause.** The secondary rightly refused to change a locked version, but forgot the change. The same happened to a version that lost writes had made current and then locked.

**Fix.** From cluster version 6, the diverged record keeps the pending ETag under the reason `lock`. The sweep stores it when the lock ends, as does a change that ends the lock.

**A second cause.** If a lost write had won against an ETag, its site never offered that ETag for the current version again, while the other site did. After a planned switchover, a client's condition then failed although nothing had changed.

The first attempt left that open, because mirroring the consumed ETags allows a second winner. But the primary has offered that ETag all along, so the guarantees already allow it, and the refusal protected nothing.
From cluster version 6, a scan marks the consumed ETags that the source lacks as absent, and the head follows the source's. Deleting them was rejected: if a promotion keeps the lost winner, it is no longer lost.
The adoption therefore consumes them again, up to 4,096 for each command and key, and sends them to the peer. Replacing the ETag only at the next conditional write would refuse a write that no other has preceded.

The scan had compared chunks of 256 ETags, which only worked because a difference meant "add them all". It now compares single ETags, up to the position at which the shorter page ends.

**Tests.** `TestETagThatALockPostponesIsReportedAndArrivesAtItsEnd`, `TestCurrentVersionHasOneETagAfterALostWinner`, `TestAdoptedWinnerKeepsItsETagConsumedAtBothSites` and `TestScanMakesTheConsumedETagsEqual`.
`TestSitesConvergeAfterRandomEvents` had stripped every ETag after a forced promotion, and stopped counting winners and images.
It now exempts only locked diverged versions, pairs of winners across a forced promotion, and the images from before a recovery.
