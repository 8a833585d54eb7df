// Package replica replicates many ranges per node: one etcd Raft group per range, over one Pebble
// instance, behind statemachine.Machine. docs/replication.md describes the protocols and the format.
//
// Invariants:
//
//  1. No message that depends on a log entry, a term or a vote leaves the store before that state
//     is durable. Applied state is not synced: the log replays it.
//  2. A range boundary falls only between range keys, and a split is one atomic batch.
//  3. The spans of a store's replicas are disjoint, and the store has no record outside them.
//  4. A read is confirmed by a quorum after it arrived. Its bounds check and the opening of its
//     iterator are atomic with respect to splits, snapshots and removal; see term_probe.go.
//  5. A replica that can have existed in an earlier boot handles no Raft message until it has
//     recovered, because its disk may have been restored from an old image. Replicas that have not
//     recovered do not vouch for each other. Package evidence proves when a disk is current; every synced write
//     that a peer can rely on must go through syncSequence.
//  6. There are no uninitialized replicas. A replica is created with its data, by bootstrap, split
//     or snapshot. Until then the store persists only a term floor for it, and never votes.
//  7. Timers affect only liveness. They count the store's ticks, which stop while the process is paused and
//     slow down while it is starved. No Raft message waits for another range's apply; see apply_permits.go.
//  8. A leader serves only if it is known not to have been rolled back; see history.go.
//  9. No crash looks like damage, and no damage but a lost WAL tail goes unnoticed at open; see gap_check.go.
//  10. A damaged replica keeps its log and vote, and serves no record. A store discards readable records only
//     while another voter can restore them; see damage.go and repair.go.
//  11. A replica whose records are in doubt neither serves nor sends a snapshot; see unconfirmed.go.
//
// Lock order: Store.installMutex, replica.mutex, logWriter.flushMutex, registry.mutex, probeTracker.mutex,
// then the leaf locks (apply permits, inbox, rounds, status, peer, queue).
//
// All work runs in functions that do one step and return (runTick, processInbox, flushWrites, ...).
// Store.startWorkers calls them from goroutines; the model check calls them in a seeded order.
package replica
