// Package volume writes chunks to volumes and reads them back, as copies or Reed-Solomon shards.
//
// Invariants:
//
//  1. WriteChunks returns a volume ID only after every member of that volume has synced its shard.
//     Shards of other attempts are unreferenced, and are left to the sweeper.
//  2. Reads return only bytes that a storage node has verified, or that are decoded from such
//     bytes. WithUnverifiedReads leaves the network's integrity to the caller; such bytes are never cached, or
//     shared with another kind of read. A missing shard is damage, never a missing object.
//  3. Cached and coalesced reads are keyed by the whole chunk address. It contains a random write
//     ID, so it never names other bytes, even if volume IDs repeat after a restore.
//  4. Volume records and open volumes are hints: a member refuses a request that they misroute,
//     also if its disk now holds another slot of the same volume.
//  5. Slowness does not multiply writes. A full queue causes a resend to the member that refused only,
//     and second attempts for large chunks draw on a budget that successful writes refill.
//
// # Writes
//
// A chunk is acknowledged only after every member of its volume has synced its shard. Chunks under 128 KiB are stored as
// copies, and larger ones as Reed-Solomon shards if the controller offers a coded volume. Repair gives the counts.
//
// A gateway refreshes its open volumes every second while it writes, and keeps using them while the controller is unavailable.
// It prefers volumes with a local member, and sends 4 MiB to one volume before it moves to the next, so that small chunks share
// batches. If its slowest member answers 60% and 1 ms later than that of another volume, small chunks go to the other.
// A gateway that holds delegations compares only the volumes that those name.
//
//   - A member is sealed, full, missing or on a failed disk: Writes to another volume, and reports this one as closed.
//   - A node is unreachable: Writes to another volume, and avoids the node until it answers a probe.
//   - A member's queue is full: Sends only that shard again, after 100 to 800 ms, and prefers other nodes for 2 s.
//   - A disk has answered nothing for 100 ms: Probes its node. If the running batch is younger than the stall timeout, the disk
//     is busy and the write waits.
//   - No answer to the write or the probe for the stall timeout, or a batch older than that: Avoids the node and probes the
//     others. Once only such nodes are missing, also writes to a volume without them. The first attempt to succeed wins.
//   - Every volume with all copies needs that node: Waits for it, unless it is unreachable: a probe fails or is unanswered for
//     2 s, a batch runs for 10 s, or creating a member takes 5 s.
//   - No coded volume is usable for 500 ms, or longer in a slow cluster: Stores the chunk as copies, to be re-encoded, unless
//     the disks are nearly full.
//   - Disks stay full for 3 s: Fails with InsufficientStorage.
//   - No volume accepts the chunk in 30 s: Fails with ServiceUnavailable, or after 50 s with SlowDown if the nodes are only
//     slow.
//
// The stall timeout is 500 ms, or twice the recent delay of the median disk if that is longer, up to 4 s. A gateway has at most
// 96 MiB of large chunks in flight. It writes at most 192 MiB of them twice, plus 1/16 of what it has stored since.
//
// Shards of attempts that did not win are unreferenced, and are swept after the commit floor.
//
// A member accepts client writes only from its creation until it is sealed. It is sealed by the controller, when it is
// full (see package volumefile), and by any restart of its node.
//
// # Reads
//
// A read asks only the members that hold the requested bytes. For a small chunk it prefers the local copy. For a large one all
// gateways ask the same copy, so that it is read from disk and cached once; from its third read a gateway uses its local copy.
// A node verifies each 32 KiB block that it returns. If a member fails, is known to be stalled, or is slow (40 ms for a copy,
// 150 ms for a coded shard, plus 25 ms per MiB), the gateway also asks others and reconstructs. If that fails, it reads the
// volume record again, and puts former members in the slots that have failed. A chunk that too few members have is
// InternalError, never NoSuchKey.
//
// Concurrent identical reads share one request, and chunks under 128 KiB are cached by their address.
package volume
