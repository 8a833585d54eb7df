# `recover` reported a loss after deletions were resumed

**Found by** an independent check of the operator's tools.

**Symptom.** After a recovery at cluster version 3 and `range resume-deletions`, `recover` said that deletions were not resumed.

**Cause.** A rebuild records the loss of the system and volume ranges at any cluster version, but the command that acknowledges it needs version 4: the third release exits on it.

**Fix.** `recover` takes an object range that has resumed deletions as proof for the system and volume losses up to the epoch of its rebuild. No command or format changes, and there is no cost.

**Still open.** Without a rebuilt object range there is no such proof. A further rebuild sees only its own source, so it keeps the earlier time. Both overstate the loss, until `range resume-deletions` runs after `upgrade finalize`.

**Rejected.** Ending the report once the range serves, as the third release does, would hide the loss of an interrupted `recover`.

**No safe fix remains,** by a reading of the code. Surveys and rebuilds see only a range's state, and the only command of version 3 that could mark it is `mark_recovered` with a higher epoch. That seals every volume, and withholds the cluster time until another reconciliation. Giving `delete_findings` this effect would make the replicas of the two releases diverge.

**Tests.** `TestResumedObjectRangeEndsTheLossOfTheSystemRange`, `TestKnownIssueSystemLossStaysReportedAtClusterVersion3`.

**Since replaced.** No cluster serves at version 3 now, so `range resume-deletions` always acknowledges the loss, and the inference is deleted: see [one predecessor](../decisions/one-predecessor.md).
