# Leads that are not reproduced yet


- A memtable stall that becomes an L0 stall on a nearly full metadata disk may hang instead of exiting.
- Interleaved retries of forked C++ SDK clients with different bodies may apply twice. The Rust SDK may repeat invocation IDs after a fork.
- After a crash between the two commits of a missing shard's placeholder, a later scan may index it as intact.
- A crash during a sweep on a full disk may leave entries without headers, which keep the volume degraded. Reads that hang on one file may block a repair.
- `copyPeerMarks` may pass without contacts. Above 31 storage nodes, a statement that nodes are destroyed may never end.
- A restart of the metadata nodes just after two of three destroyed storage nodes were decommissioned once left no controller for 38 s.
- A write from a gateway that has not yet learned of `upgrade finalize` may give a false 304 if its leader has not either, or if the former cluster version was 2.
- If 17 clock periods have no other step forward to merge at, the merge drops `was_corrected`, which may widen the bounds of a rollback.
- The snapshot for a lagging replica keeps no reserve on a nearly full disk.
- On a loaded machine, writes once paused for 15 s while disks were changed, and `init` once failed in seven clusters at the same moment.
