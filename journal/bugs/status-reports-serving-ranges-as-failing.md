# `status` said that reads and writes fail while they succeeded

**Found.** Seen in a fault test, and reproduced by two independent testers. Two of five metadata nodes were cut from the others, but not from the storage nodes. Every bucket served, and `status` was critical and offered `recover`.

**Cause.** The controller judged a range by the heartbeats of its replicas alone. It cannot tell a dead majority from one that only it does not hear.

**Fix.** While a metadata node is silent, the controller sends the spans that look unavailable or unreported to up to 3 storage nodes, which read them as a gateway would. A span that all of them have read is reported as `ranges_partitioned`, a warning without the advice to recover. A storage node reads nothing unless one of the silent nodes answers it, so a real outage gets no extra requests. The result changes only the status: the planners and `safe-to-stop` still need heartbeats.

**Rejected.** The pings of the storage nodes show that a node is reachable, but not that its ranges have a quorum. Reading from the `status` command would leave the console and the metrics wrong, and delay it in every real outage. `ranges_under_replicated` for these ranges would let a store with read errors be quarantined, as if every range could do without it.

**Cost.** One more internal call. The status can still be wrong for one round, of 0.5 to 4 s, after a change. Storage nodes of earlier releases cannot be asked.

**Test.** `TestRangesThatStorageNodesCanReadAreNotUnavailable`.
