# A member reported the shards of a file that had been replaced

- **Found by** a run of the CI script: `TestMemberFileReplacedByAnOlderCopyIsCompleted` failed with `NoSuchShard`, and then 54 of 1,500 times on contended cores.
- **Cause.** The test was right. While one goroutine reloaded the replaced file, the member had no open file, so `GetInfo` found no change and returned
  the former totals: 5 shards and no damage. A repair or a drop could have taken that for a complete member. Unloading an idle member
  whose file had changed left the same totals until the next scrub.
- **Fix.** `GetInfo` waits for a reload in progress, and a member with a changed file is reloaded instead of unloaded. It costs nothing.
- **Tests.** `TestSummaryDuringAReloadDescribesTheNewFile` and `TestReplacedFileIsNoticedInsteadOfBeingUnloaded`. The original test is unchanged.
