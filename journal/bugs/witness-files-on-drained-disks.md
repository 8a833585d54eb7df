# Removing drained disks made every witness abstain

- **Found by** an independent check of the tier lease. The first two of four disks of each node were drained, and removed in a rolling restart. 24 s later all requests got 503, for good.
- **Cause.** Both witness files were on those disks. A node that has [lost its files](unreadable-witness-file.md) abstains until it has copied the marks of half of the nodes.
  `safe-to-stop` counted it as running, so most nodes abstained before the first had copied.
- **Fix.** A clean stop writes the table to every working disk, and names them all in the placement. `safe-to-stop` asks the other storage nodes for a lease, and fails while one that refuses is needed for half.
  Moving the files at a drain would need a new message, and would miss a disk that is removed without one.
- **Cost.** Two file replacements on each disk per stop, in parallel; a hung disk delays the stop by 10 s. Any disk that fails after a clean stop now has a file that looks current
  if [all others are lost](lost-fence-holder.md); before, two had. After a kill, the removal takes 30 s per node. Before cluster version 4 there is no lease, and the probe does not ask.
- **Tests.** `TestEveryDiskHasACurrentFileAfterACleanStop`, `TestStorageNodeIsNotSafeToStopWhileARequiredPeerAbstains`.
