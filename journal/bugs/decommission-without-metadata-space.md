# A decommission waited for disk space without saying so

- **Found by** an independent check of the fixes for full metadata disks.
- **Symptom.** While all other metadata disks were critical, `node decommission` waited and named no cause.
- **Cause.** `CheckDecommission` did not know [the limit on repair targets](repair-filled-metadata-disks.md).
- **Fix.** The command is refused if a range fits on no other node. A running decommission names that range, and raises `node_removal_blocked`.
- **Test.** `TestDecommissionReportsThatNoDiskHasSpace`.
