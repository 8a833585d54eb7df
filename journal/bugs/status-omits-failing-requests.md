# `status` listed no failure while every request failed

**Found by** an independent check of the operator's tools.

**Symptom.** After a power loss, or with all metadata nodes down, every request got 503, and `read_failures` and `write_failures` were empty.

**Cause.** `controller_unavailable` added only a clause to the description. `ranges_unreported` and `recovery_unreconciled` added nothing.

**Fix.** All three add a cause to both lists. An unreported span counts only beside three dead metadata nodes, because every split causes one for a moment, while requests succeed.

**Tests.** `TestDescriptionNamesTheFailingRequestsAndTheCause`, `TestUnreportedSpansOfDeadNodesFailReadsAndWrites`.
