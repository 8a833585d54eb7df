# A quarantined volume without member files was never repaired

**Found by** an independent tester of [the fix that caused it](decommission-released-quarantined-chunks.md), before that was released.

**Symptom.** After a power loss, the disks of an unreferenced volume lacked its files, as old images do. The volume stayed degraded, and `safe-to-stop` failed on its nodes.
If one node still had its file and was dead, `node decommission --accept-loss` never ended. Neither message named the quarantine.

**Cause.** A rebuild without a source waited while enough disks existed, even those that had answered that they have no member. An operator's acceptance applied only if too few disks were online.

**Fix.** An online disk that a scan has found without its member counts as neither a copy nor a source.

**Also restored.** That fix had removed the tests of volumes with empty members, as unreachable. But the previous release creates such members, and so does the exception for too few disks.
Without a recovery, their absent former members were released. An unreferenced volume again keeps them while they outnumber its parity. The two planner tests are back, with a first term that ignores the quarantine.
The node's refusal to rebuild without a source, and the scan's report of full histories, had no test, and now have one each.

**Cost.** As before that fix, three replaced disks of an unreferenced volume of copies wait for `range end-quarantine` or `--accept-loss`.

**Tests.** `TestQuarantinedVolumeWithoutMemberFilesIsRebuiltEmpty`, `TestAcceptedLossReleasesTheOnlyMemberFileOfAQuarantinedVolume`, `TestFormerMemberThatFailsBeforeItsComparisonIsKept`.
