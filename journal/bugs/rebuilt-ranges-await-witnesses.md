# Rebuilt ranges can wait although a majority of the storage nodes runs

**Found by** an independent check of the tier lease. **Open.**

**Symptom.** With 19 of 35 storage nodes, of which 15 were witnesses, or with 4 of 7, of which one was leaving, `recover` rebuilt the ranges and then exited with 1.

**Cause.** A range resumes after a majority of the nodes that receive marks has answered. A fence needs a majority of all nodes, which is another set.

**Why it stays.** A rebuilt range cannot tell its first resumption from one on images that were taken right after the rebuild, and only those marks can. Ranges that were not rebuilt need that majority anyway.
The error names `confirm-disk --skip-absent-witnesses`, and its remedy now states the rule.

**Test.** `TestKnownIssueRebuiltRangeAwaitsWitnessesDespiteAStorageMajority`.

**Closed later** by [the explicit witness set](../decisions/witness-set.md).
