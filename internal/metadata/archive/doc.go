// Package archive keeps a continuous copy of every range on the storage tier, from which the metadata tier can be rebuilt.
//
// # Positions and steps
//
// A position is a range ID, an epoch, an era ID and a progress; see package witness. It identifies the records and the range
// state. A step is a log entry that raises the progress by one. Elections, checksums and checkpoints are no steps, so an idle
// range has nothing to archive, and no Raft index is stored.
//
// A step is keys and commands, each with a varint length. To replay it, apply each command whose key is in the span, and call
// FinishEntry. An empty step, such as a membership change, calls nothing. A split calls Machine.Split, and both sides continue
// from the resulting era, progress and range state. The commands that begin an era are replayed like a step, but change the
// era ID instead of the progress.
//
// # Blobs
//
//   - Base: a pb.ArchiveBase, the manifest of a snapshot. It is complete if all of its pieces exist.
//   - Piece: Zstandard frames of sorted record keys and values, each with a varint length.
//   - Log: one pb.ArchiveSegment. An era begins only at the start of a segment, and a split is always its last step.
//   - Tail: a pb.ArchiveTail, with the newest segments of all ranges that one store leads.
//
// The position of a complete base is restorable. A segment makes its end restorable, and after a split the same position of
// the right side, if one of these is: its previous era at its start progress, or its era at any progress from its start to its
// end. Segments may overlap, and several blobs may have one name. The names of logs state all of this, so a plan reads only
// the manifests, the tails and the logs that end in a split. A range without a base depends on a base of an ancestor, which
// need not be the newest one of that ancestor. Nothing connects two epochs.
//
// # Writing
//
// Every second, a store writes the new steps of the ranges that it leads as one tail. A range copies its steps to a log after 10 s
// to 5 minutes, at 2 MiB, after a split and before a move, and then replicates a pb.ArchiveCheckpoint. Every replica keeps the Raft
// log from there, up to 128 MiB or 200,000 entries, so that any next leader can continue. A range writes a base if it has none, if
// its Raft log has a gap or a blob is lost, a minute after a split, and when its logs are as large as its base, or a fraction of that while it is idle.
//
// The leader of the system range deletes superseded blobs and merges small logs. It also audits the ranges of every store in each
// listing. A store replaces an unreadable tail by a log, and any other unreadable blob by a base.
// During a conversion of the erasure code, that leader also moves the blobs of other codes.
//
// # Invariants
//
//  1. Only a serving leader writes, and only applied steps. So every blob is true for its position, whenever it arrives.
//     A blob states a time for a range only if a quorum has confirmed its leader after that time was read.
//  2. A blob is deleted only if other blobs supersede it for every key of its span. That depends on the archive alone, and on
//     no replica. A history never supersedes one that has diverged from it in the same epoch.
//  3. No request waits for the archive, except the confirmed queries that let bytes be deleted, the bucket changes that
//     systemstate.RequiresArchivedState names, and the acknowledgments of revocations and legal holds.
package archive
