# Permanent node IDs, issued by the controller

## Problem

Independent checks on real processes found three false reports with one cause: states belonged to names, and absence counted as success.

- A storage node restarted under another name while `node decommission` waited. The new name was a new, active node, and the command took the missing old name for success.
- A host took the name of a stopped storage node at another address. That unregistered the address, so no decommission could check its disks.
- The drain of a directory that had not opened was stored under a random ID, and ended when the disk opened with its own.

The earlier fix, `checkNameTakeover`, refused only hosts without data, and remembered the refused boot so that a planner tick would not be missed.

## Options

| Option | Result |
|---|---|
| A random ID in a file on every disk | Rejected on paper. It needs a rule for disks that disagree, a migration of each disk, and a second rule for nodes of the previous release, which can be absent at the finalization. The documented replacement (same name and address, empty directories) has no file, so a match by name remains anyway. |
| The address as the ID | Rejected. It cannot tell a decommissioned node from its successor at that address, and a metadata store can move. |
| An ID in the registration, matched through disk and store IDs | Chosen. Those IDs are random and on the disks already, so no disk format changes, and old binaries get IDs too. |

A new node takes the ID of its first boot, and a record from cluster version 4 that of its last. So the migration needs no command, and covers dead nodes.
The first plan was a maintenance task that assigns IDs; it would have left a window in which a decommission has none.

For a host that claims a storage node's name at another address:

| Option | Result |
|---|---|
| Keep the old node under a generated name | Rejected. `node decommission OLD_NAME` would then remove the new host, and the node with the data could not return under its own name. |
| List the new host under a generated name | Rejected. Its own `safe-to-stop` probe asks by its configured name, and would get the answer for the other node. |
| Refuse it until the decommission | Chosen. The exception for hosts with data existed because a recovery can lose a registration. A restart under a new name now solves that case without loss of state. |

A first design let an empty host with a new name at a known address continue that node. It would have inherited a pending decommission, so it is a new node, and the old one gets a tombstone.
That raised two cases, which `claimNameAndAddress` handles. A drained disk can be attached to the successor, so drains move with the address. A decommissioned host can return in place of a successor that holds data,
so it becomes `decommissioning` again.

The registry used to change before the commit. A refused commit then lost the displaced node from memory only. It now lists a name or address only after the commit.
Reading all records back after each new node broke the bound of `TestHeartbeatsShareReads` (841 reads, limit 801), so a node that replaces none is added from the command's result.

The prober's first version compared monotonic times with 0. They are negative under `testing/synctest`, and it sent 1,000 calls in place of 250.

## Evidence

`TestStatesFollowNodeIDsInRandomHistories` runs 12 seeds of 60 operations against real controllers and the real state machine, in about 3 s.
`TestNodeHistoriesDetectSeededOmissions` breaks five mechanisms through the commands and the probe. Seven changes of the source were also tried once, and each failed at seed 0:

| Omission | Violation |
|---|---|
| No match by disks among the listed nodes; none among the tombstones | A node changes its ID |
| A storage node's name can be taken; a returning decommissioned node stays so | No node answers for an address with members |
| Drains stay with a replaced node; with a tombstone | A drained disk is active |
| No last disk for an unopened directory | The directory is listed with disk 0 |

The model has two addresses and three names, and a fake volume planner. Metadata stores that move, and the migration, have example tests only.

## Limits

- Below cluster version 5 a rename still loses the state, because the previous release cannot store an ID. The waiting command fails then.
- A registration of the previous release can hold a random ID for a directory that has not opened since. The real ID was never stored, so a drain of that directory does not follow its disk.
- A node of this release reports ID 0 for an unopened directory. A command of the previous release would send that as a drain of the whole node, which moves no data.
- Tombstones are never deleted. Each is one registration, and only the registration of a new, renamed or replaced node reads them.

## Lines

The change, with the probes, deleted 360 lines of source and added 1,031. Deleted: `placeholderID`, `checkNameTakeover` with `refusedBootID`, `hasPredecessor`, `displacedName`,
`hasFourthVersion`, and the inference of success from an absent name.

## A side effect on the tier lease

At cluster version 4 a grant counts if it names a registered disk. Keeping the ID of an unopened disk made that disk count when it returned alone, although it had missed fences.
This was found by reading the lease code. `ListWitnessDisks` now leaves out the failed disks.
