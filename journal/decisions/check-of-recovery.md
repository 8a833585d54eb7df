# Independent check of recovery

The question was whether `recover` can lose a write that a quorum still had, choose an older state than the newest, leave two live copies, or undo a lock.
The method was to read what the command and the planner trust, and then to reproduce each suspicion.

## Faults

| History | Result | Fix |
|---|---|---|
| One of 3 metadata nodes erased, two stopped, `--join` names the erased one | All ranges rebuilt from the archive without a flag | An absent metadata node requires `--skip-absent-nodes` |
| Two erased, the third stopped | The only replica was skipped without a flag | The same |
| Two of 5 stop, and the others are erased later | Nobody named the two, so their quorums counted as lost | The contacts keep the dead metadata nodes |
| A healthy cluster, both flags, and an `--address-map` that sends three addresses to one node | The two hidden nodes were neither present nor absent, and all ranges were rebuilt | A node that has a controller contradicts a lost system range; every live node must be surveyed |
| A paused tier resumes after its replacement | Stale reads in 2 of 3 runs, through gateways that had cached its routes | A node discards its routes when its configuration reaches a new epoch |
| An old disk has more progress than a later epoch that has no base (planner only) | That epoch's writes were dropped without a defect | The loss counts from the start of the epoch |
| A late witness has the shorter of two histories | The merged marks hid it: no defect, no loss reported | The mark that suspended the range counts too |
| A late witness has the longer history of the volume range | The range got volumes that no disk has, and stayed degraded | A volume range keeps the history that served last; adoption adds the rest |

Two exceptions to the flag remain. One node may stop during the run if it was empty. And a tier counts as replaced if every node that answers or is in `--join` is empty and
at an unregistered address: that takes new hosts, so it is no accident. It loses the unarchived writes of a former tier that was only stopped.

The stale read is a race of milliseconds. Without the fix the regression test failed 1 of 6 completed runs; with it, that test and the first probe passed 11 of 11.
Making the old leader ask the witnesses after a pause was rejected: a paused virtual machine has no clock that shows the pause.

## Tried without a finding

- A paused tier with 10 unarchived deletions and a reclaim delay of 1 s, resumed under load: all 10 restored versions and all new writes read back, in 8 runs.
- The disk of the only survivor fills at the fence: the node exits, `recover` refuses, and a second run after freeing space has the unarchived write.
  A disk that fills later in a build was only read: the error is not classified as damage, and a restart removes the temporary files before it checks the space.

## Left by the first pass

- A skipped tier that runs behind a partition, with its controller and 2 storage nodes, serves until the partition ends. Stopping it would make all service depend on a majority
  of the storage nodes. The guarantees state the assumption.
- A deposed leader's overwritten entries take effect if its successors are lost before they archive an entry, normally within a second. The retry of such a request may have
  been refused, even because of a lock that is lost too. A mark has only its last term, so the planner cannot tell these entries from acknowledged ones of a lagging follower.
- A skipped disk that returns loses its replicas. No tool could merge them into a range that has served since, and its span is needed for new replicas.
- After a fork, each object range keeps its longer history, which may be the earlier one. That requires `--accept-loss`.
- Above 31 storage nodes, a fence can miss 16 absent witnesses. That matters only to a skipped tier that runs and reaches no other witness. Not tested.

## Second pass

It reread the fixes above, and took the open items. It found no new history in which `recover` loses a write of a range that has a quorum.

| History | Result | Fix |
|---|---|---|
| A leader logs a deletion alone and stops. Its successor sets a legal hold, refuses the retry, and is erased 150 ms later | The held version was deleted, in 3 of 3 runs on a cluster | The survivor's log ends before its first version deletion that no replica, archive or mark proves committed |
| A skipped or replaced disk returns | Its replicas were deleted or overwritten, although no recovery had read them | Each is first exported as one table, and `status` reports it |
| A new tier, while the former one and 2 storage nodes are absent | No flag was needed, although that side of a partition can store objects | `--skip-absent-nodes` is required |
| The secret is rotated while a store has a fenced system replica (found by reading) | The purge succeeded with the old wrapped key in place | The purge waits for that replica's deletion, and deletes its export |

Rejected:

- Replaying uncommitted entries under the hold on deletions. A refused deletion changes the outcome of a later conditional write, and with it the sequences of acknowledged
  versions. A prefix of the log changes no outcome.
- Ending the log there only if a mark has a later term. That was built first, and `TestRecoveryOfSomeRanges` failed with seed 162646852: a surviving leader logged a deletion
  148 ms after the failure, and its client got 204 during the hold. The checker reported that as the loss of the version's write, 11 s earlier. The price of the wider rule: if a
  follower survives, acknowledged steps from such a deletion on are lost if neither it nor a witness had learned of their commitment. They are within the reported interval.
- A Pebble checkpoint of the returning store. It creates a MANIFEST and WALs through the file system that feeds the inventory, which would track them as the live ones.
  A resumed node also learns its fences one by one, and each checkpoint copies all WALs.

Tried without a finding, once each:

- 36 storage nodes, one of them down: recovery onto a new tier, and then the return of the former tier and that node.
- After a partial recovery, 3 rounds of splits, a decommissioning, a late or erased witness, and SIGKILL of all nodes. `recover` found nothing to rebuild each time, and a final
  loss of all metadata disks kept every object.
- ENOSPC at each of the 55 writes of staged tables in two rebuilds from the only replica. The source survived all. A failed flush of the builder, which halts the node, was not tried.

Left:

- A former tier behind a complete partition still serves. Without a flag it has at most one storage node, so it stores no bytes, but it answers reads and acknowledges changes of
  metadata alone. Only a lease from the storage majority would end that. No test cuts real links during a recovery.
- No command merges an export. Exports are not written, or are deleted, above 85% of the disk.
- A fence can still miss 16 absent witnesses of 31.

## A null version that is locked after an uncommitted write

A leader logged a DELETE in an unversioned bucket alone, and stopped. Its successors enabled versioning and object lock, set a COMPLIANCE retention on the null version, and were
erased within 150 ms. The rebuild replayed the DELETE, which names no version, and the locked version was gone: 1 of 18 buckets in one run on a cluster.
Enabling object lock now waits for the archive of the bucket's object ranges too, which then supersedes such a log. Ending the log at every write would discard most of it.
