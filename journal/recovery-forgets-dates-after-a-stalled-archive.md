# A recovery with a step back forgets the dates after a stalled archive

- **Found by** an independent check of date conditions. With clocks 300 s ahead, 2 of 3 storage nodes died. 12 s later a key was overwritten with an empty body, and read. The nodes lost their metadata and started with correct clocks. After `recover`, the lost date got 304 for the older content, and passed `If-Unmodified-Since`.
- **Cause.** `endPeriod` ends the period of issued dates 5 s after the archived wall time, so `WasIssuedBefore` misses later ones. `ReconciledWallUs` follows the step back, and is below them too. No recovered state bounds them.
- **Rejected** by argument: a period without an upper bound. For every older version of the range, each date but its own would count as modified forever, so `If-Unmodified-Since` with the present time would get 412 for unchanged objects.
- **Open. Left to try:** bound the period by the clocks' lead. At a recovery, extend it to the new wall time plus the archived unverified offset, which includes the step forward at a restart. That misses clocks that were ahead since `init`, or whose offset was cleared. Rollback derives the size of a step from `LastWallUs`, so the bound needs a new field of cluster version 4, and is not a change of queries alone.
- **Test.** `TestKnownIssueRecoveryForgetsDatesAfterAStalledArchive`. It constructs the period as the controller records it, so a fix must set the new field there too.
