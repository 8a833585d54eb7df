# A filling metadata disk ended in a node that could not start

**Found by** a review of this journal, which listed three limits. None lost a write.

| Symptom | Cause | Fix | Tests |
|---|---|---|---|
| A full follower applied its replicas' writes until it exited, beside nodes with space | Balancing knew only counts and load | A full store gives replicas to stores below 85%. Balancing gives none to a store above 85%, so they do not come back | `TestFullStoreGivesUpReplicasUntilItHasSpace`, `TestFillingStoreGetsNoReplicaOfAFullOne` |
| The node exited after each start | A pending compaction filled the disk, and every `ENOSPC` halted the engine | A compaction fails when 144 MiB are left, and is retried after 2 s | `TestCompactionThatDoesNotFitIsDeferred` |
| While the archive could not be written, logs took up to 128 MiB for each range | The only bound was per range | Above 85%, a store keeps entries for the archive for about 10 minutes | `TestFillingDiskKeepsNoOldLogForTheArchive` |

- **Rejected.** A fixed number of log bytes per store: thousands of busy ranges exceed it beside a working archive, and would write bases without end.
- **Cost.** Stores above 85% are not balanced among themselves. A range whose leader has dropped its log needs a new base. Below 144 MiB free, no compaction that writes a table runs, so `secret rotate` cannot finish.
- **Unchanged.** The node exits if a WAL or a flush does not fit. It also exits if writes wait for a deferred compaction, instead of hanging (`TestWritesThatWaitForADeferredCompactionHaltTheEngine`).
- `TestAddedNodesTakeReplicasFromFullStores` had disks that stayed full without any replica. They now report the size of their replicas; its assertions are the same.
