# Checks of the fault fixes and the load work

## Independent checks

Three model checkers who wrote none of the code read the source and ran black-box scripts. No run lost data, released a lock early or gave a wrong answer.

| Area | Found and fixed |
|---|---|
| Time, access, placement, upgrade | The controller logged settings and grants unchecked, so a field from a newer client would have stopped every system replica. A clock lead under 15 minutes at `init` was not counted. `3+3` on under 8 nodes stored 3 copies. Two changed tests had become weaker. |
| Damage, witnesses, repair | "Replicas disagree" compared answers from different log indexes. A restart of the whole cluster quarantined the orphans of a whole commit floor, unreported. A short WAL that was lost together with the inventory went unnoticed. |
| Streaming, encryption, admission, disks | Nothing |

The fixes themselves had no second reading.

## Failures of the merged tree

Each part had passed alone.

| Failure | Cause | Fix |
|---|---|---|
| `TestStarvationCausesNoFailoverOrRepair`, 3 of 24 runs | The detector of slow nodes counted silence in real time, so a starved controller excluded nodes, itself included. | It subtracts the controller's lost time. 0 of 32 runs fail. |
| Two cells of the complete damage matrix: a bad sector under a deletion record | The scrubber read shards and footers, but not the records after the footer. An unreadable last batch looks like a torn write, so the next load listed the deleted shard again, and the two other holders had been erased by then. | The scrubber replays those records, and writes a new footer if the result differs. |
| `TestCrashIsNeverMistakenForDamage` hung | Pebble's `MemFS.Link` takes its read lock twice, and `CrashClone` came in between. | The test's lock covers `Link`. Other tests that clone a running store have the same small window. |
| `TestErasureCoding`, once: a corrupted sequence never came back | Probably the test: a retried PUT leaves a deleted, differently encrypted copy, and its 7 shards with the live 7 passed for two chunks. A retry shortly before the flips supports that; the member files were gone. | The sample requires 7 shards for each distinct shard size. |
| Two tests under `-race` at a load average of 200 | A 5 s RPC timeout and a 40 ms hedge, both in real time | CI runs the race detector alone, and on the engines and the request path only. |
| `TestOverload -long`, at a load average of 140 | The test client's own dial timed out. | None. It passed in the next long run, with no other heavy work beside it. |

## Power loss on separate machines

a637640, 7 metadata and 8 storage nodes of 2 cores, `promisecheck` for 190 s with a scrub interval of 20 s. All nodes lost power three times, once
6 s into a restart; so did all metadata nodes, all storage nodes and one node. The metadata clocks went 10 years ahead and back, and three nodes were cut off.
470,625 operations had no violation, no store was quarantined, and no node logged an error. The longest gap between manifest writes was 4.8 s, and 46 KiB of
interrupted writes stayed quarantined.

## Known and left

This is the list at the end of these checks. The wrong 304, the spool timeout and the refusal after a false confirmation have been fixed since.

- `init` with two erased `join` nodes and one survivor waits for its whole timeout before it fails.
- `confirm-disk --all` does not ask the witnesses first. After a false confirmation the range refuses, also once the newest replica is back.
- `status` calls a node with a quarantined store empty.
- From the source only: `If-Modified-Since` can give a wrong 304 if the cluster time steps back by under 15 minutes and the key is removed and written again
  meanwhile. Spool operations have no timeout, so a hung spool disk can block one gateway's large uploads.
- After a storage node's outbound traffic is blocked for 2.5 s beside slow clients, one volume stays degraded for 16 to 20 s. Not traced.
