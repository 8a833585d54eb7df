// Package repair runs the volume planner's tasks on a storage node: it completes members, drops
// stale ones, sweeps unreferenced chunks and re-encodes copies. It reaches every disk, its own too, through RPC.
//
// Invariants:
//
//  1. A member is listed for repair only after it is sealed and drained, so a chunk that it lacks
//     can never be acknowledged afterward.
//  2. A disk enters a record only when it holds every chunk that the members that answer can supply. The same update makes
//     the disk that it replaces a former member; see package volumestate.
//  3. A chunk is deleted only after its owner range has answered that it is reclaimable. An index entry whose header no
//     member can read has no owner: it is deleted if a complete member lacks it, or a scan has verified the target.
//     A member is dropped only after its shards have been compared with the recorded members; an error keeps it.
//  4. Only a node's own worker puts its disks into an existing record or drops their members, under
//     one lock per volume. It raises the record's generation before a drop, so no swap that is still
//     in flight can name the dropped member.
//  5. A re-encoded chunk is written as a client would write it, so a sealed member refuses it. Its move is proposed only
//     after every member has synced its shard, and its copies are left to the owner range.
//  6. Only a request to the owner range decrypts a shard header. A chunk whose header fails authentication is kept and repaired.
//  7. The blobs of an archive volume have no owner range. Every intact shard of one is kept, and is restored if it can be.
//     A shard with a wrong checksum that cannot be rebuilt is deleted if an undamaged majority lacks its blob.
//  8. Records that read errors hide may be any chunk. They are read again before each repair or drop of their member, and
//     are discarded only if another member is complete, or a scan has found every referenced chunk without them.
//  9. No scan proves anything about quarantined chunks. So while any range has a quarantine that may cover the volume, records
//     and headers with read errors are discarded only if as many members as a read needs have a full history.
//     Blocks in which no digest shows a record are kept too, but the result lets the planner count their member as complete.
//
// A task trusts its request only for what to try, and for facts about named boots, which stay true: a
// stale or repeated request is harmless.
//
// # How a member is rebuilt
//
// The node that receives the member does all of it:
//
//  1. It seals every member that it can reach. From then on, a chunk that one of them lacks can never be acknowledged.
//  2. It merges their inventories, and copies or reconstructs each shard that its own disk lacks. Another member that lacks a
//     referenced chunk, or a readable quarantined one, stops counting as complete.
//  3. It asks the owner ranges about chunks with too few intact shards, and reads their damaged shards again.
//  4. It swaps the member in the record, unless too few members answer to rebuild anything. A disk that still has shards of
//     the slot needs no such source, and neither does a volume without references.
//
// In step 3, the new member does not need a chunk that is:
//   - reclaimable, or quarantined and without a shard on that member that may be intact;
//   - undecided. Unless a complete member lacks that chunk, the new member then needs a scan;
//   - without a readable header on any member, under invariant 3. Its index entry is deleted.
//
// Any other such chunk is skipped. Skipped chunks do not stop the swap. They keep the volume degraded, and one member tries
// them again at least every 30 s. The new member is complete if it skipped nothing and a complete member has answered.
// Otherwise the result asks for a scan.
//
// Archive volumes have no scan, and neither has a controller of cluster version 4. For those, a comparison of all members
// also makes a member complete, and a replaced member becomes a former one only if it may have chunks that the others lack.
// An undecided chunk is then skipped while absent members could give it enough shards.
//
// # Members that hold no slot
//
// The node copies the referenced, undecided and quarantined chunks of such a member to the recorded members that lack them,
// unless a member with a full history lacks an unreferenced one. The request says whether it then keeps the member as a former
// one, or drops it. A drop also needs every recorded member to answer, and to have each of those chunks. Otherwise the node logs
// keeping a stale volume member: that file may hold the last copy, even if it is damaged now. A member that has shards and no
// record at all is kept, and so is one that cannot be listed, for example because the node has too many open files.
// A member of a tombstone is adopted if it has an intact shard. Otherwise it is dropped, unless a readable header names a referenced
// chunk, or invariant 8 or 9 keeps it.
//
// A disk holds one member of a volume. If the target of a repair still has the member of another slot, no scan could release
// that before the repair. It is dropped once the members that answer have or can rebuild its shards, apart from those with a
// wrong checksum. If it has unread records, as many members as a read needs must be complete.
//
// Once a volume range has been recovered, such a member is first offered to its record. It takes its slot if that has no member
// that answers. A lost record is rebuilt: the ratio of chunk size to shard size gives the number of data shards.
//
// # Sweeping
//
// Crashed gateways and abandoned writes leave chunks that nothing references. Once --commit-floor has passed a chunk, one
// member's node lists all members, checks the chunks with their owner ranges in batches, and deletes the reclaimable ones. An
// orphan is gone between one and about two commit floors after its write began. A sealed volume whose chunks are all decided is
// marked in its record, and is swept again only after a repair or a move, or once per commit floor while it has quarantined
// chunks. An open volume that has not changed costs one request per member per commit floor.
//
// No single replica's records delete bytes. For sweeping, repair and garbage records, a majority of the owner range answers,
// each replica from its own records. If any that answers disagrees, the chunk stays. A difference at one log index also logs
// replicas disagree, and starts a comparison of checksums. Repair and the planner likewise read only volume records that a
// majority has. Orphans of the writes that a restart of a majority has interrupted are quarantined instead of swept.
//
// # Re-encoding
//
// Large chunks that were stored as copies, during an outage or with fewer than 8 nodes, move to the erasure code at the
// priority of repair. This starts once no storage node is offline within the repair delay, no repair runs, and no copies have
// been written for 5 s. Gateways report such volumes, and sweeping finds the rest. Volumes that were swept before cluster
// version 3 may keep their copies, and other codes stay
// unless the operator starts a conversion.
//
// A worker writes the stored bytes to a new volume, and then has the owner range change the chunk's volume ID. Versions and
// locks do not change. The copies are deleted after --reclaim-delay. status and rangestore_cluster_volumes_reencoding count the
// remaining volumes.
//
// A conversion is the same task with a coded source, all of whose chunks move.
package repair
