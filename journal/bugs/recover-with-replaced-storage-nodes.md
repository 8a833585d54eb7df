# `recover` could not succeed with images that predate changes of the cluster

**Found by** independent checks of `recover` and of the operator's tools. The rerun of another case showed the third row.

| Symptom | Cause | Fix |
|---|---|---|
| After most storage nodes of the images had been replaced, it exited with 1: "every range has a quorum" | The restored stores waited for their former witnesses, so no mark objected | `recover` compares them with the marks of the storage nodes that it has found |
| The former storage nodes counted as absent | The restored contacts files named them | An absent node that only outdated disks name is left out |
| Every install on a restored store was refused | Its boot waited for former witnesses, or for ranges that had moved away. Only the controller told it of either | The fence carries the storage nodes and the newest descriptors |

The first attempt had only the first two fixes, and rebuilt nothing.

**Tests.** `TestAssessSpans`, `TestStorageNodeThatOnlyRestoredDisksNameIsNotAbsent`, `TestFenceTellsAStoreOfItsRemovedReplicas`.
