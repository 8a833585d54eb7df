// Package admission decides which client work runs, which waits, and which is refused. A gateway's
// Limiter keeps the backlog in one place, so that the queues below it stay short. Those only order
// work by its Label, and bound their memory.
//
// Invariants:
//
//  1. Backlogged flows, each one class of one tenant, share a queue by cost in the ratio of their
//     classes' weights. So no flow starves, and one that is within its share waits for no backlog.
//     On a gateway, the buckets of a tenant share each of its flows equally.
//  2. A permit covers only time in which the cluster works, never a wait for a client.
//  3. Overload refuses only requests that have not yet moved a chunk or proposed a command.
//  4. Admission affects when work runs, never its result.
//
// # Order
//
// docs/internals/admission.md defines the tenants and classes. Every call from a gateway to the cluster has a cost: 1 for a command, and
// more for each 32 listed entries, 32 KiB written or 64 KiB read. So a DeleteObjects pays for each key, and a copy for its
// reads and writes. Waiting for a client costs nothing.
//
// Each class of each tenant that has a backlog gets a share by its weight, however many clients or buckets it has, and its
// buckets divide that equally. Small calls of other tenants do not wait. Until the gateway is overloaded, requests that have
// waited 0.5 s get up to half of the capacity instead, oldest first.
//
// Tenant, class and deadline travel with each call, and each class has its own connections. Reads of ranges and disks are
// served in fair order, and interactive writes overtake bulk ones in a range's log and a disk's batches. Expired reads and
// commands are dropped.
//
// # Limit
//
// The cost in flight grows until half of the calls are late: 25 ms (15 ms for reads, 75 ms for a small body with its
// commit) over twice their unloaded duration, plus a time for their size. A minimum that follows the core count applies when
// the delay has another cause. A large read is also late if it waits 2 ms for a processor.
//
// # Overload
//
// Once requests have waited over 1.5 s for 3 s, or their clients give up, or a growthMonitor
// sees the backlog grow steadily, a request gets 503 SlowDown after 1.5 s. Its bucket
// then queues only what it can serve in a quarter of that wait, and the excess is refused on arrival, or after 1 s if refusals
// outnumber the work. The queues for buffers and DeleteObjects do the same after a wait of 20 s, or once their clients give up.
// New uploads wait only 1.5 s for buffers while Limiter.IsCongested.
// A bound ends after 30 s, or once its bucket has been served 1.5 times as fast for 3 s.
// A large upload or a copy is refused before its body is read; work that has begun waits up to 20 s. A
// request is canceled 0.25 s after its client has closed the connection, but not after a half-close.
//
// During a backlog or a burst, new connections wait in an IntakeQueue, in fair order. Those of a tenant whose calls wait are served as
// the connectionPacer allows, and an overload refuses the rest unread, so that refusals leave the CPU time to that work.
// A TLS connection cannot be answered unread, so it is served while there is CPU time to spare, and otherwise reset.
package admission
