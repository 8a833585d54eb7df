// Package nodes registers the nodes of the cluster, and tracks their liveness and their states.
//
// # Identity
//
// Invariants, from cluster version 5:
//
//  1. A node's state belongs to its ID. The ID stays in the system range for ever, in a listed record or a tombstone.
//  2. A process that has a disk or the store of a node's last registration is that node. No disk stores the ID.
//  3. An address whose disks may hold members has a listed storage node that is not decommissioned.
//  4. A drained disk stays drained, whichever node has its address, and whether or not its directory opens.
//  5. The Registry lists a name, an address or a state only after the system range has stored it.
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
//   - A new process with the same name or store at another address: It is admitted after 1 minute of silence, or 3 s if the
//     node was decommissioned. The name of any other storage node is refused.
//   - A storage node sends heartbeats, and answers no call for 6 s: It is unreachable, and the volume planner takes it for dead.
//   - A node of another cluster: It is never registered.
//   - A gateway or a decommissioned node is silent for an hour: It is removed from the list, and all but a gateway
//     leave a tombstone.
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
package nodes
