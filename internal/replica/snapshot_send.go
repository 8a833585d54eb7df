package replica

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

const (
	maxOutgoingSnapshots = 4
	snapshotChunkSize    = 2 << 20
	// snapshotRate limits the bytes per second of all outgoing snapshots of a store.
	snapshotRate = 128 << 20
	// snapshotRequestTimeout keeps a recipient whose disk hangs from holding a worker, and the range's log.
	snapshotRequestTimeout = time.Minute
)

// snapshotJob sends a replica's applied state to a member. Snapshots bypass Raft's MsgSnap, so that
// they stream in bounded memory and so that a replica without leadership can send one.
type snapshotJob struct {
	replica       *replica
	recipient     *raftMember
	onlyIfMissing bool
}

// pacer limits the rate of background work.
type pacer struct {
	mutex sync.Mutex
	next  time.Time
}

// waitForRateLimit reserves the time for size bytes at rate bytes per second, and waits until earlier reservations have passed.
func (p *pacer) waitForRateLimit(ctx context.Context, size int, rate int64) error {
	p.mutex.Lock()
	delay := max(0, time.Until(p.next))
	p.next = time.Now().Add(delay + time.Duration(size)*time.Second/time.Duration(rate))
	p.mutex.Unlock()
	return clock.WaitForDuration(ctx, delay)
}

func (r *replica) requestSnapshot(recipient *raftMember, onlyIfMissing bool) {
	if !recipient.isSnapshotQueued {
		recipient.isSnapshotQueued = true
		r.store.snapshotQueue.pushItem(snapshotJob{r, recipient, onlyIfMissing})
	}
}

func (s *Store) sendSnapshot(job snapshotJob) {
	r, recipient := job.replica, job.recipient
	var header *pb.SnapshotHeader
	var view *pebble.EventuallyFileOnlySnapshot
	var wasLeader bool
	r.updateUnderMutex(func() {
		if r.applied.IsDamaged || r.applied.IsUnconfirmed {
			return
		}
		if !recipient.isListed || recipient.peer.isFailed() || job.onlyIfMissing && recipient.match != 0 {
			return
		}
		header = &pb.SnapshotHeader{
			Record: r.record, Applied: r.applied.CloneVT(), ReplicaId: recipient.replicaID, SenderTerm: r.log.term, OnlyIfMissing: job.onlyIfMissing,
		}
		// Unlike an iterator, this view releases its memtables once they are flushed.
		view = s.db.NewEventuallyFileOnlySnapshot(getColumnBounds(r.span))
		recipient.snapshotIndex, wasLeader = r.applied.Index, r.isLeader()
		r.requestCheckpoint()
	})
	isComplete := false
	if header != nil {
		var err error
		target := &pb.ReplicaDescriptor{StoreId: recipient.peer.storeID, Address: recipient.peer.address}
		isComplete, err = s.streamSnapshot(s.ctx, target, header, view, snapshotRate)
		s.recordSnapshot(r.rangeID, recipient.peer, isComplete, err)
		if err := view.Close(); err != nil {
			s.failStore(err)
		}
	}
	r.updateUnderMutex(func() {
		recipient.snapshotIndex, recipient.isSnapshotQueued = 0, false
		if isComplete && wasLeader {
			// Raft ignores the acknowledgment if the term has changed since the snapshot began.
			acknowledgment := newRaftMessage(raftpb.MsgAppResp, recipient.replicaID, r.replicaID, header.SenderTerm)
			acknowledgment.Index = new(header.Applied.Index)
			r.stepResponse(acknowledgment)
			r.truncationIndex = min(r.truncationIndex, header.Applied.Index)
			if r.isLeader() && r.log.term == header.SenderTerm {
				r.sendHeartbeat(recipient, 0) // Its response lets a learner be promoted without waiting for a tick.
			}
		}
		// This does nothing after a success. Otherwise the next heartbeat leads to another attempt.
		r.node.ReportSnapshot(recipient.replicaID, raft.SnapshotFailure)
	})
}

// streamSnapshot reports whether the recipient durably has the snapshot's last entry.
func (s *Store) streamSnapshot(ctx context.Context, recipient *pb.ReplicaDescriptor, header *pb.SnapshotHeader, view pebble.Reader,
	bytesPerSecond int64,
) (isComplete bool, err error) {
	request := &pb.SnapshotRequest{ToStoreId: recipient.StoreId, ClusterId: s.clusterID.Load(), TransferId: s.newID(), Header: header}
	remaining := getColumnBounds(getSpan(header.Record.Range))
	for {
		requestContext, cancel := context.WithTimeout(ctx, snapshotRequestTimeout)
		response, err := s.network.sendSnapshotRequest(requestContext, recipient.Address, request)
		cancel()
		if err != nil || response.IsComplete || request.IsLast {
			return err == nil && response.IsComplete, err
		}
		request.Header = nil
		request.Sequence++
		if request.Records, remaining, err = readSnapshotChunk(view, request.Records[:0], remaining); err != nil {
			return false, err
		}
		request.IsLast = len(remaining) == 0
		if err := s.snapshotPacer.waitForRateLimit(ctx, len(request.Records), bytesPerSecond); err != nil {
			return false, err
		}
	}
}

// readSnapshotChunk appends the first records in bounds to chunk, and returns the bounds of the rest.
func readSnapshotChunk(view pebble.Reader, chunk []byte, bounds []pebble.KeyRange) ([]byte, []pebble.KeyRange, error) {
	for ; len(bounds) > 0; bounds = bounds[1:] {
		isFull := false
		err := engine.ScanRecords(view, bounds[0].Start, bounds[0].End, func(key, value []byte) error {
			if isFull = len(chunk) >= snapshotChunkSize; isFull {
				bounds[0].Start = bytes.Clone(key)
				return engine.ErrStopScan
			}
			chunk = packed.AppendField(packed.AppendField(chunk, key), value)
			return nil
		})
		if err != nil || isFull {
			return chunk, bounds, err
		}
	}
	return chunk, nil, nil
}
