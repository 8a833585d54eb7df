# A version had another ETag at each site

**Found by** an independent tester's load.

**Symptom.** A lock had ended at the primary, but not at a secondary that had been stopped. A deletion replaced the consumed ETag of that version. The sites then differed for good, and `site diverged` was empty.

**Cause.** The secondary rightly refused to change a locked version, but forgot the change. The same happened to a version that lost writes had made current and then locked.

**Fix.** From cluster version 6, the diverged record keeps the pending ETag under the reason `lock`. The sweep stores it when the lock ends, as does a change that ends the lock.

**What remains.** If a lost write has won against an ETag, its site never offers that ETag for the current version again, while the other site does. Reads by version ID agree.
Equal answers would need that site to let a second write win against it, so it was left: `TestKnownIssueLostWinnerChangesTheCurrentETagAtOneSite`.
Mirroring the consumed ETags would allow that second winner. Replacing the ETag only at the next conditional write would refuse a write that no other has preceded.

**Tests.** `TestETagThatALockPostponesIsReportedAndArrivesAtItsEnd`. `TestSitesConvergeAfterRandomEvents` had stripped every ETag after a forced promotion, and stopped counting winners and images.
It now exempts only those two cases, pairs of winners across a forced promotion, and the images from before a recovery.
A review found that its first exemption still covered every current version: where equal records have different heads, one head always differs from its record. It now requires a conditional write that may have been lost, with that very key and ETag.
