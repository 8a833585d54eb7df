// Package rangeplanner decides which range replicas and leaderships move where. It does no I/O and
// keeps nothing that a new Planner cannot do without.
//
// Invariants:
//
//  1. A change never leaves a range with fewer voters than it had or than it requires, whichever is
//     less. A replica that cannot be replaced stays.
//  2. A range has at most one running change, which names the generation that it was planned for.
//  3. Repairs come before balancing, and only ranges whose replicas are all current are balanced.
//  4. Balancing moves only from a store to one that has less, by less than the difference, and never
//     spreads a range over fewer failure domains. With constant load it therefore ends.
//  5. Balancing gives no leadership to a store that has recently refused transfers or has a full
//     disk, and no replicas to one with a filling disk.
//  6. A misplaced range (see package failuredomain) is spread before it is balanced.
//
// # Replica placement
//
// Ranges have 3 replicas, and 5 from 7 metadata nodes on. They keep 5 until fewer than 5 nodes remain. Replicas spread over the
// --failure-domain values, onto a draining node if a quorum would otherwise depend on one domain. A replica is removed only in
// the change that adds its replacement, or when the range has more than it requires. Repairs run first, in order of the fewest
// remaining replicas.
//
//   - Replica count. Starts beyond: 10% from the mean. By: Moving a replica. Minimum time between two changes of a range: 1.5
//     s.
//   - Leader count. Starts beyond: 10% from the mean. By: Transferring leadership. Minimum time between two changes of a range:
//     1.5 s.
//   - Requests to its leaders. Starts beyond: 12% from the mean for a new load; after 30 s, 30% above it. By: Transferring or
//     exchanging leadership. Minimum time between two changes of a range: 30 s.
//   - Requests to all its replicas. Starts beyond: 25%, and then 30% above. By: Moving or exchanging replicas. Minimum time
//     between two changes of a range: 5 minutes.
//
// From 7 nodes on, a range is halved while it has over half a node's share of the bucket IDs. Request rates are averaged over
// up to a minute, and differences under 200 per second are ignored. Failure domains take precedence, so counts stay uneven if
// the domains differ much in size. The system range is not balanced. For repair a node sends and receives up to 16 small
// snapshots at once, or 4 of 48 MiB or more; for balancing, a quarter of that.
//
//   - Refuses leadership because it has not applied the log: After n refusals, balancing offers it none for n² × 10 ms, at most
//     1 minute. Each successful transfer halves n.
//   - Sends heartbeats, but a range's leader cannot reach it or its disk hangs: That replica is replaced like one on a dead node.
//   - Was the target of a failed move: It is the last choice for repair, and none for balancing, for 2 s to 1 minute or twice
//     the duration of that move.
//   - Loses 30% of its processor time to its hypervisor, and twice the median: Its leaderships move, except that of the system range.
//   - Has a full disk: Its leaderships move to replicas with space, and its replicas to stores whose disks are not filling,
//     whatever the counts. It gets a replica only to repair or grow a range that no other node can take, and only
//     if that does not make its disk critical.
package rangeplanner
