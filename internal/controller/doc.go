// Package controller runs on the leader of the system range. No object request passes through it.
// It tracks nodes and ranges, commits the cluster time, carries out bucket changes, runs the range and volume
// planners, and answers the operator.
//
// Invariants:
//
//  1. A controller acts within a term. The term begins with a committed begin_term, and the system
//     range refuses its commands after the next one.
//  2. All state that a successor needs is replicated or arrives in heartbeats.
//  3. Uptime advances only by the raw monotonic time that has passed since begin_term was applied.
//     The verified wall time advances only by raw monotonic time too; see timerules.go.
//  4. A heartbeat is answered from a linearizable read that began after the heartbeat arrived.
//
// # Nodes
//
// Every process sends a heartbeat each 500 ms. It carries the node's disks and the ranges whose leader, members, size or load
// have changed. The response carries the time, and the settings and access keys if they have changed.
//
//   - 3 s of silence, or more if the node or the controller is starved of CPU: The node is not live.
//   - Silence for 5 minutes, or for --repair-delay if that is shorter: Its range replicas are replaced, if another node can
//     take them.
//   - The node returns with an empty directory: Its old replicas are replaced at once, on the same node if there is no other.
//   - A second process uses a live node's name or address: It is refused, and logs why.
//   - A new process at the same address, or a gateway with the same name: It is admitted after 1 s of silence from the old one.
//   - A new process with the same name at another address: It is admitted after 1 minute of silence, or 3 s if the node was
//     decommissioned.
//   - A node of another cluster: It is never registered.
//   - A gateway or a decommissioned node is silent for an hour: It is removed from the list.
//
// A decommission is refused unless the other live nodes can hold the required copies. Draining nodes count for storage, but not
// for metadata. If 3 or more declared failure domains would remain, that of a live node is also refused if data would no longer
// survive the loss of one. A node's state is replicated, so a drain or decommission continues after a failover or a restart.
//
// # Finding the system range
//
// join need not name a node that holds the system range. Its location and the addresses of the live metadata nodes, the
// contacts, spread in four ways:
//
//   - Heartbeat responses carry them when they change. Nodes keep them in the file contacts, which may be lost or damaged.
//   - A node or command that gets no answer exchanges contacts with 4 of the addresses that it knows every 0.5 s.
//   - Every node sends them to its join addresses that are not live, so an erased node there rejoins.
//   - The controller sends them to registered nodes that are silent. It reaches a gateway at --admin-listen, for an hour after
//     its last heartbeat.
//
// Commands, new nodes and gateways that the controller cannot reach need one running node in join.
//
// # Time
//
// The system range commits a sample of two clocks every second.
//
//   - Wall, the cluster time, is all that clients see: Date, signature checks, LastModified and lock dates. It runs on
//     CLOCK_MONOTONIC_RAW. Any running node that reaches a new controller within 2 s (6 s if the clocks show a gap of over a
//     minute) carries it across the failover.
//   - Uptime counts the time during which a controller was active, on CLOCK_MONOTONIC_RAW. Neither setting nor slewing clocks
//     moves it. It stops while the cluster is down, and loses up to 1 s plus the election at each failover.
//
// Locks, lifecycle dates and request tokens expire only when uptime says so too. Each of them can therefore last longer than
// asked, by the downtime and about 2 s, but never shorter.
//
// Wall clocks count as the median of the system range's voters, and move the cluster time only as follows:
//
//   - The clocks differ by up to 15 minutes: Slews toward them, at 500 ppm (43 s per day) at most.
//   - The clocks differ by more: Ignores them.
//   - All nodes were stopped or suspended: Resumes from the clocks, but not from before the verified time.
//   - init, clock confirm: Is set to the clocks. A confirmation raises the verified time only if it clears the offset.
//
// Slews, confirmed steps and the gaps across stops add up to the unverified offset, as does a lead of over a minute on the host that runs init.
// The cluster time minus that offset is the verified time. New locks and lifecycle dates count from it, so a positive offset
// lengthens them. After an upgrade it is at most the earliest creation date of a key or bucket, plus the uptime unless the
// upgrade is from format 1. See Clocks.
//
// # Access keys and settings
//
// A node that receives an unknown key asks the controller, so a new key works at once. Any other change returns when every live
// node has it, or after 1.5 s. A node that has not reached the controller for 4.5 s answers 503 instead of trusting its keys,
// so a revoked key stops working everywhere within 5 s. The ID of a deleted key cannot be used again. Each change sends the
// whole key list to every node.
//
// # Bucket changes
//
// A change is recorded as pending, written to every range of the bucket (64 at a time), and then published and acknowledged.
// Changes to one bucket queue. If a range is unavailable, the request ends in 503 and the change completes when the range
// returns. DeleteBucket first freezes the empty ranges, which answer writes with 503 meanwhile, and unfreezes them if another
// range holds a version, a delete marker or an upload.
//
// CreateBucket for the name of a deleted bucket first copies the unexpired outcomes of that bucket's request tokens, in pages
// of at most 2,048 outcomes or about 1 MiB. It therefore needs the old bucket's ranges, and its time is proportional to that
// bucket's writes and deletions of the last 2 hours (48 hours for those with x-amz-client-token): 3 to 5 s for 500,000 outcomes
// and 20 s for 2 million, with a whole development cluster on 4 shared cores and tmpfs. After 30 s the client gets 503, and the
// creation continues.
//
// # Reconciliation
//
// Each recovered range has the state of its own instant. The controller inspects all ranges, and then:
//
//  1. After a recovery of the system range, raises the uptime to the highest that a range or a node has seen.
//  2. After a recovery of a volume range, begins a new term, whose planner adopts the members that no record names.
//  3. Gives each bucket the newest configuration that its record or a range has. A bucket with versions or uploads and
//     without a record is named recovered-ID.
//  4. Has the usage of the affected divided buckets counted again, and lets the object ranges accept writes.
package controller
