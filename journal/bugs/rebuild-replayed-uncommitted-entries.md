# A rebuild replayed uncommitted entries

**Found by** an independent check of the archive and `recover`. Earlier checks knew the replay, but bounded it by a second.

**Symptom.** A leader logged a request without a quorum and stopped. Its successors served, and lost their disks. `recover` then
released a legal hold whose release had failed 28 s before the printed time, served half of an image, or gave an acknowledged version ID other content.

**Cause.** The rebuild applied a survivor's whole log, up to the first uncertain version deletion. The list of dangerous commands had been
extended twice, and could not be complete: any command of a deposed leader takes the sequence that its successor issued too.

**Fix.** A step is applied only if the replica has applied it, or a witness has a mark at or beyond it whose term is not after the log's last term.
The archive no longer counts as proof, because it has no terms. An unproven split is not applied either. The remaining steps are counted, and the log is exported.

**Tests.** `TestPlanRanges`, `TestRebuildAppliesTheProvenStepsAndExportsTheLog`. `TestRecoverWaitsForTheOnlySurvivingReplica` now waits for the witnesses before it
kills the nodes; it failed without that, which is the cost.

**Cost.** A survivor's acknowledged entries of the last milliseconds can be lost, always after the printed time. A surviving node usually
shows `fenced_replicas_kept` afterwards.
