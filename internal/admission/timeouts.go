package admission

import "time"

// The timeouts of the request path, from the shortest to the longest. TestTimeoutsAreOrdered states
// what each must leave room for.
const (
	// MetadataHedgeDelay is the wait for a range's answer before another replica is tried as well: a
	// paused node resets no connection.
	MetadataHedgeDelay = 250 * time.Millisecond
	// DisconnectDelay is how long a request continues after its client has closed the connection.
	DisconnectDelay = 250 * time.Millisecond
	// intakeTimeout is the shortest wait after which an overloaded gateway refuses a new connection.
	intakeTimeout = 250 * time.Millisecond
	// permitEpoch is the shortest time for which a permit counts against the limit, and half of the
	// longest. Work that waits for an unavailable range or node thus blocks no other work for long.
	permitEpoch = 250 * time.Millisecond
	// largePermitEpoch applies instead to large transfers. With a shorter one, a slow disk would lift the limit.
	largePermitEpoch = time.Second
	// overdueDelay is the wait after which a request may exceed its tenant's share, unless the queue is overloaded.
	overdueDelay = 500 * time.Millisecond
	// LongWait is the wait from which a client's disconnect counts as a timeout.
	LongWait = 500 * time.Millisecond
	// startedPrecedence is how much earlier than its arrival the work of a started request is queued.
	startedPrecedence = 1400 * time.Millisecond
	// RefusalDelay postpones a refusal that exceeds its queue's RefusalBudget.
	RefusalDelay = time.Second
	// OverloadQueueTimeout is the wait after which an overloaded queue refuses a new request, and sets the BacklogBound of its flow.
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
	// ClientHeaderTimeout limits the wait for a whole request header.
	ClientHeaderTimeout = 20 * time.Second
	// MetadataTimeout is how long a request to a range is retried.
	MetadataTimeout = 30 * time.Second
	// ChunkReadTimeout allows for the recovery of a large member after a restart.
	ChunkReadTimeout = 30 * time.Second
	// ChunkWriteTimeout is how long a chunk write is retried.
	ChunkWriteTimeout = 30 * time.Second
	// SlowChunkWriteTimeout applies instead while the write waits for a node that makes progress.
	SlowChunkWriteTimeout = 50 * time.Second
	// ClientUploadTimeout limits the wait for the next byte of a request body. The bandwidth limit of the AWS CLI sends
	// 256 KiB on each of 10 connections in turn, so at 100 KB/s each is silent for 26 s.
	ClientUploadTimeout = 50 * time.Second
	// ClientIdleTimeout exceeds that of the common clients, so that they are the ones to close a connection.
	ClientIdleTimeout = 2 * time.Minute
	// ClientDownloadTimeout limits the wait until a client acknowledges the next byte of a response. A slow reader opens
	// its window in steps of up to megabytes, and a restore pauses while its disk is busy.
	ClientDownloadTimeout = 15 * time.Minute
)
