# `recover` discarded newer states without a flag

**Found by** an independent check of the archive and `recover`, and one of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| Restored disks displaced a stopped quorum on nodes that had joined later | Only the voters of the outdated descriptor counted as absent | Any absent metadata node needs `--skip-absent-nodes` |
| A new tier displaced a stopped one | An exemption for empty nodes at new addresses | The exemption is gone |
| The newest archive was on 2 absent storage nodes of 5 | The listing counted as complete, and the other nodes' marks were as old as their blobs | `--accept-loss` is needed if an absent node, with another that is absent or has no mark of the range, may have served alone |
| The same, after erased storage nodes had rejoined a surviving controller | They no longer looked erased | They have no mark of the lost range, so the same rule counts them |
| The command succeeded before the rebuilt ranges had an archive | It waited for 15 s at most | It waits while the archive grows, and otherwise exits with 1 |
| A lost blob went unnoticed for 5 minutes while any storage node was down | It counted as unavailable | It does so only if the listing is incomplete |

**Tests.** `TestAssessSpans`, `TestPlanRanges`, `TestLostBlobLeadsToANewBase`, `TestRecoverOntoFewerNodesAtOtherAddresses`,
`TestNewTierNeedsBothFlagsIfTwoStorageNodesAreAbsentToo`, `TestRecoverAfterARestartOfAllNodesButOne`.

**Cost.** A large cluster with two dead storage nodes needs `--accept-loss`, although they rarely hold anything newer: nothing that the others store can prove it.
The command ends later, by the time that the first bases take.
