# After a power loss, volumes are degraded until reference scans have ended

**Found by** an independent tester. **Open:** no fix has been tried.

**Symptom.** No storage node is safe to stop meanwhile, for an estimated 3 to 6 hours with seven years of backups. Each change of controller starts the scan again.

**Cause.** Only a scan of all parts proves restarted members complete, and its progress is in the controller's memory.

**Test.** `TestKnownIssueChangeOfControllerRestartsTheScanAfterAPowerLoss`.

The test lacks the duration of a real scan, which needs a large cluster.
