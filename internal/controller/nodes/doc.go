// Package nodes registers the nodes of the cluster, and tracks their liveness and their states.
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
package nodes
