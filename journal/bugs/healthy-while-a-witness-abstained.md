# The cluster was healthy while a witness abstained

- **Found by** a review of the tier lease, and reproduced on processes: one of three storage nodes restarted without its `witness` file.
- **Symptom.** `status` was healthy. Before `upgrade finalize`, the other two nodes were also `safe-to-stop`.
- **Cause.** Only a failed lease request revealed an abstention. `status` sends none, and cluster version 3 has no lease.
- **Fix.** Heartbeats carry `is_abstaining`, which is never logged. It fails the check `witnesses_abstaining`, and `safe-to-stop` uses it below cluster version 4. A controller of the previous release ignores it.
- **Cost.** After such a restart, the cluster is degraded for at least 30 s.
- **Tests.** `TestAbstainingWitnessDegradesTheCluster`, `TestReportedAbstentionCountsWithoutTheTierLease`, `TestWitnessAbstainsWhileItsFileIsUnreadable`.
