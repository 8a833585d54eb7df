# Leads that are not reproduced yet


- A memtable stall that becomes an L0 stall on a nearly full metadata disk may hang instead of exiting.
- After a crash between the two commits of a missing shard's placeholder, a later scan may index it as intact.
- A crash during a sweep on a full disk may leave entries without headers, which keep the volume degraded. Reads that hang on one file may block a repair.
- `copyPeerMarks` may pass without contacts. Above 31 storage nodes, a statement that nodes are destroyed may never end.
- A restart of the metadata nodes just after two of three destroyed storage nodes were decommissioned once left no controller for 38 s.
- A write that begins before `upgrade finalize` returns may give a false 304 if its leader lags too, or if the former cluster version was 2.
- If 17 clock periods have no other step forward to merge at, the merge drops `was_corrected`, which may widen the bounds of a rollback.
- The snapshot for a lagging replica keeps no reserve on a nearly full disk.
- On a loaded machine, writes once paused for 15 s while disks were changed, and `init` once failed in seven clusters at the same moment.
- Before `upgrade finalize`, a copy of version `null` onto its key may get `NoSuchKey` if it races a delete marker.
- `recover` once asked for `--skip-absent-nodes` because of a decommissioned node.
- With a full metadata disk, a dead node and a drained one, all PUTs twice got 507. A full disk and two failed links left one gateway without reads.
- Sweeps stalled while no storage disk had a free byte, probably because the archive could not be written.
- 7 of 419 starts of metadata nodes briefly used 1 GiB, probably because the runtime cleared the allocation of `tuneRuntime`.
- With saturated storage links, quiet tenants got `SlowDown` too.
- A change of a key or a setting returns at once if the controller's term ends during its distribution, so it may take effect up to 5 s later.
- `recover` may lose a recent `clock confirm` with its periods. A request to recheck the witnesses may replace a pending `confirm-disk`.
- A witness whose read hangs is not reported as abstaining for up to 10 s. A peer that runs c72b3e0 defeats the link check of a critical metadata disk.
- `safe-to-stop` ignores a node that holds only a former member. A volume with 4 of 7 disks lost may block it until its locks end.
- `disk drain` twice ended with `NotFound` after the node of an unopened disk had restarted, because the directory reported a new ID.
- With 3 storage nodes and one hung file system, the slowest PUT still took 5 to 8 s in four runs on a busy host, against 3 s for a paused node. Dropping only large packets to one storage node twice gave PUTs of 5 s while `status` was healthy.
- A failed disk is unlocked while a write may still hang on it. Only the same process is kept from opening it again.
- A bucket change sends all lifecycle rules to every range at once. With 3.9 MB of rules and 64 ranges, that replaced the controller in one of two runs.
- A command of version 3 from a gateway that lags behind the finalization may pass a leader without a time unstamped.
- With two of five metadata nodes cut from the others, `status` said that reads and writes fail while they succeeded.

More leads, from reading or seen once:

- `shareLegacyDate` marks only the immediate predecessor, even a delete marker, so an older version of that second may get a false 304.
- A quarantine at startup, or for a needed log entry, does not wait for the restart recovery of the other voters.
- `safe-to-stop` passes while a peer's disk hangs. A node that takes a decommissioned name inherits that state.
- An instant swap of a directory gave the empty disk the drained identity. After growth and `recover`, `status` stayed degraded for 90 s without a cause.

After the changes of cluster version 5:

- The default `state-dir` stayed the relative path `~/.local/state/rangestore` once, when the lookup of the user failed under an injected EMFILE. A container without an entry in `/etc/passwd` may do the same. The witness state is stored there.
- `--accept-loss` compares numbers of lost chunks. A deletion and a new loss in one volume, between two scans, may pass as the accepted loss.
- After a restart with 25,000 members a node, about 5,000 threads synced files at once, and delayed every other process on that disk by seconds.
- A decommission in a 4+3 cluster with 4 old disk images succeeded while 12 versions were unreadable. The node probably had no member of that volume.
