// Package controller runs on the leader of the system range. No object request passes through it.
// It tracks nodes and ranges, commits the cluster time, carries out bucket changes, runs the range and volume
// planners, and answers the operator.
//
// Invariants:
//
//  1. A controller acts within a term. The term begins with a committed begin_term, and the system
//     range refuses its commands after the next one.
//  2. All state that a successor needs is replicated or arrives in heartbeats.
//  3. A heartbeat is answered from a linearizable read that began after the heartbeat arrived.
//
// This package dispatches requests, and creates the services anew for each term. Each service has its own state and lock,
// and declares the part of term.Term that it uses. A service imports only those above it in this list, which depguard enforces.
// It reaches a later one only through a function in its options:
//
//   - directory: The newest report of each range.
//   - timeline: The cluster time.
//   - lease: The tier lease and the set of storage nodes.
//   - nodes: Registrations, liveness, drains and decommissions.
//   - credentials: Access keys and the cluster secret.
//   - upgrade: The cluster version.
//   - buckets: Bucket changes, quotas and rollbacks.
//   - accounts: Accounts, their identities and their usage.
//   - recovery: The reconciliation of recovered ranges.
//   - sites: The links to other sites, and imports.
//   - health: Health checks and stop safety.
//
// The packages rangeplanner and volumeplanner decide where replicas and volume members belong.
package controller
