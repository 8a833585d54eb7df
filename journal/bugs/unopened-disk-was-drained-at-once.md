# A disk that had not opened was drained at once

- **Found by** an independent check of the operator's tools. A node started while one disk was inaccessible. `disk drain` reported that disk `drained` and exited with 0, although it held the last copies.
- **Cause.** Such a directory reports a random ID, which no volume names.
- **Fix.** The drain of a failed disk also counts the members of its node's disks that no directory reports.
- **Cost.** It waits for the repair of other failed or replaced disks of that node too.
- **Test.** `TestUnopenedDirectoryIsDrainedOnlyOnceItsMembersAreRebuilt`.
