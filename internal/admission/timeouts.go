package admission

import "time"

// The timeouts of the request path, from the shortest to the longest. TestTimeoutsAreOrdered states
// what each must leave room for.
const (
	// MetadataHedgeDelay is the wait for a range's answer before another replica is tried as well: a
	// paused node resets no connection.
	MetadataHedgeDelay = 250 * time.Millisecond
	// DisconnectDelay is how long a request continues after its client has closed the connection. A
	// client that closed only its sending side is still answered within it.
	DisconnectDelay = 250 * time.Millisecond
	// permitEpoch is the shortest time for which a permit counts against the limit, and half of the
	// longest. Work that waits for an unavailable range or node thus blocks no other work for long.
	permitEpoch = 250 * time.Millisecond
	// largePermitEpoch applies instead to large transfers. With a shorter one, a slow disk would lift the limit.
	largePermitEpoch = time.Second
	// overdueDelay is the wait after which a request may exceed its tenant's share, unless the queue is overloaded.
	overdueDelay = 500 * time.Millisecond
	// startedPrecedence is how much earlier than its arrival the work of a started request is queued.
	startedPrecedence = 1400 * time.Millisecond
	// OverloadQueueTimeout is the wait after which an overloaded queue refuses a new request. A client
	// that is refused returns at once, often on a new connection, so a shorter wait would leave less CPU time for work.
	OverloadQueueTimeout = 1500 * time.Millisecond
	// overloadInterval is how long waits must exceed OverloadQueueTimeout before a queue is overloaded.
	// Bursts and failovers are shorter. A client that disconnects after such a wait ends the interval early.
	overloadInterval = 3 * time.Second
	// MetadataRefusalTimeout is how long a request is retried while a metadata node's memory bound refuses it.
	MetadataRefusalTimeout = 2 * time.Second
	// StorageFullTimeout is how long a chunk write is retried while disks are full.
	StorageFullTimeout = 3 * time.Second
	// ChunkAttemptTimeout moves a chunk write whose nodes answer probes but not the write itself.
	ChunkAttemptTimeout = 10 * time.Second
	// ChunkReadRetryTimeout is how long a chunk read is retried while too few members are reachable.
	ChunkReadRetryTimeout = 10 * time.Second
	// QueueTimeout is the longest wait of any work in a queue of a gateway.
	QueueTimeout = 20 * time.Second
	// ClientProgressTimeout limits the wait for a request header, and for each 32 KiB of a body.
	ClientProgressTimeout = 20 * time.Second
	// MetadataTimeout is how long a request to a range is retried.
	MetadataTimeout = 30 * time.Second
	// ChunkReadTimeout allows for the recovery of a large member after a restart.
	ChunkReadTimeout = 30 * time.Second
	// ChunkWriteTimeout is how long a chunk write is retried.
	ChunkWriteTimeout = 30 * time.Second
	// SlowChunkWriteTimeout applies instead while the write waits for a node that makes progress.
	SlowChunkWriteTimeout = 50 * time.Second
	// ClientIdleTimeout exceeds that of the common clients, so that they are the ones to close a connection.
	ClientIdleTimeout = 2 * time.Minute
)
