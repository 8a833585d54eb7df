// Package volumeplanner opens and seals volumes, and schedules their repair, verification, movement, sweeping, re-encoding
// and conversion.
//
// Invariants:
//
//  1. The volume records are the truth and change only by compare-and-set. The planner's copy may be
//     stale, and two planners may run at once: either costs a conflict and a reload, never data.
//  2. A record is created after all its members exist, on distinct nodes, at least two of them.
//  3. Package volumestate alone decides which members count toward redundancy, and which disks may be stopped or released.
//     The planner feeds it the results of inspections, repairs and reference scans.
//  4. A former member leaves its record only after a scan has verified all members, or an operator has accepted the loss
//     that a scan has named. The former member of an archive volume needs a comparison instead.
//  5. The planner deletes nothing. Package repair verifies each task against the current record.
//  6. A misplaced volume (see package failuredomain) counts as degraded, and is sealed and spread. No move
//     adds a member to a domain at its limit unless the nodes allow nothing else, so spreading ends.
//  7. A new volume has a vacant slot only if every reachable node holds a member or has failed to create one.
//  8. No gateway gets a volume with a re-encoding uptime, and every later record of it has the same one.
//  9. Archive volumes (see package archivestore) open only once a writer has asked for them, and are offered to no gateway.
//  10. A replicated volume with fewer slots than a new one counts as degraded, and gets the missing slots.
//  11. An object volume becomes a tombstone only after a scan that may release disks has found no reference to it, and no
//     shard on its members that are online. A member of a tombstone that has an intact shard is adopted, never dropped.
//
// # Structure
//
// The state has the nodes, disks and volumes, and does no I/O. The allocator opens volumes and hands them to gateways. The
// scheduler runs all other tasks. Each calls only the earlier ones, and one mutex guards all three.
//
// No hold of that mutex takes longer with more data: it covers a bounded number of volumes, or those of one disk. A tick is
// proportional to the disks. A sealed volume is evaluated only when one of its disks changes, its task ends or its timer
// expires; see backlog. A term loads the newest records first, and the allocator starts with those.
//
// # Placement and sealing
//
//   - If the live, active nodes with free space cannot hold the code, or, with 3 or more declared failure domains, not so that
//     it survives the loss of one, new volumes get fewer data shards and the same parity: 3+3 while one of three racks is away.
//     A stored code with 1 parity shard gets 2.
//   - Members go first to the failure domain with the fewest members of the volume, then by free space. A node gets at most
//     twice the mean weight, so a new node is not flooded.
//   - A draining node gets a member only if the volume would otherwise lack a copy or depend on one failure domain.
//   - A draining disk gets a member only if a new volume would otherwise lack a copy.
//   - Disks that are 95% full get no members until they are under 94%. If full disks leave too few for
//     all copies, writes fail with InsufficientStorage. So do large chunks if they leave too few for a code, unless their
//     copies fit on disks under 85% and no disk has filled for 10 s.
//   - A gateway writes to at most 8 volumes of each kind that have a member on its own node. It also holds, for every node, a
//     volume without that node, so one failure needs no controller. (It has to ask if every safe placement needs that node, as
//     with 3 nodes.)
//   - A gateway that cannot reach some nodes gets volumes without them, opened on demand.
//
// A volume is sealed when a member is full, fails, restarts or reports damage, or when a drained member or one in an overfull
// domain can go elsewhere. It is also sealed once it is 10 s old and a member has a tenth of its disk's stored bytes (at least
// 1 MiB), so that a young cluster has pieces small enough to balance. Open volumes survive a controller failover.
//
// # Order of repairs
//
// Volumes with the fewest spare members go first. A node gets 4 rebuilds per disk at a time, not counting less urgent ones. While the
// controller's process is starved of CPU, it runs 512 other tasks at a time.
// Fill is stored bytes per capacity. A rebuild takes any node as a last resort, a decommissioning one too. A move
// waits for a node that keeps the volume safe from the loss of a domain, if there is one that is not yet past the repair delay.
package volumeplanner
