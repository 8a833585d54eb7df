package volume

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	readRetryTimeout = admission.ChunkReadRetryTimeout
	// After hotReadCount whole reads of a chunk, a gateway uses its local copy.
	hotReadCount = 2
)

type sequentialKey struct{}

// WithSequentialReads marks the reads under the result as small steps of a long one. Members then read ahead.
func WithSequentialReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, sequentialKey{}, true)
}

type unverifiedKey struct{}

// WithUnverifiedReads is for a caller that knows a chunk to be ciphertext, and authenticates it. The bytes of a large
// chunk then bypass TLS, and may be altered on the network.
func WithUnverifiedReads(ctx context.Context) context.Context {
	return context.WithValue(ctx, unverifiedKey{}, true)
}

// HasUnverifiedReads reports whether ctx derives from WithUnverifiedReads.
func HasUnverifiedReads(ctx context.Context) bool { return ctx.Value(unverifiedKey{}) != nil }

// ReadChunk returns length bytes of a chunk from offset, in order. The caller releases the slices
// and must not change their bytes. A chunk that is lost or reclaimed is object.InternalError.
func (c *Client) ReadChunk(ctx context.Context, address ChunkAddress, offset, length int) ([]buffer.Slice, error) {
	if offset < 0 || length < 0 || offset+length > address.Size || address.Size > object.MaxStoredChunkSize {
		return nil, object.NewError(object.InvalidArgument, "offset %d and length %d do not fit a chunk of %d bytes", offset, length, address.Size)
	}
	if length == 0 {
		return nil, nil
	}
	if !object.IsSmallChunk(address.Size) || c.options.CacheSize == 0 {
		return c.reads.joinRead(ctx, readKey{address, offset, length, HasUnverifiedReads(ctx)}, c.readRange)
	}
	content, ok := c.chunks.getValue(address)
	if !ok {
		whole, err := c.reads.joinRead(ctx, readKey{address: address, length: address.Size}, c.readIntoCache)
		if err != nil {
			return nil, err
		}
		content = whole[0].Bytes
	}
	return []buffer.Slice{{Bytes: content[offset : offset+length]}}, nil
}

// CacheChunk keeps a copy of a small chunk that has just been written.
func (c *Client) CacheChunk(address ChunkAddress, content []byte) {
	if object.IsSmallChunk(address.Size) {
		c.chunks.putValue(address, slices.Clone(content))
	}
}

// readIntoCache returns the chunk as one slice without an owner.
func (c *Client) readIntoCache(ctx context.Context, key readKey) ([]buffer.Slice, error) {
	pieces, err := c.readRange(ctx, key)
	if err != nil {
		return nil, err
	}
	defer releaseSlices(pieces)
	content := slices.Grow([]byte(nil), key.length)
	for _, piece := range pieces {
		content = append(content, piece.Bytes...)
	}
	c.chunks.putValue(key.address, content)
	return []buffer.Slice{{Bytes: content}}, nil
}

// readRange reads from the members, and after a failure again with the current volume record.
func (c *Client) readRange(ctx context.Context, key readKey) ([]buffer.Slice, error) {
	record, err := c.getRecord(ctx, key.address.VolumeID)
	if err != nil {
		return nil, err
	}
	chunk := &pb.ChunkID{WriteId: key.address.WriteID[:], Index: key.address.Index}
	prefersLocal := object.IsSmallChunk(key.address.Size)
	if !prefersLocal && record.Code.DataCount == 1 {
		prefersLocal = c.recordLargeRead(key)
	}
	newFetch := func(source *volumeRecord) *shardFetch {
		fetch := c.newFetch(source, chunk, false)
		fetch.prefersLocal, fetch.isSequential, fetch.isUnverified = prefersLocal, ctx.Value(sequentialKey{}) != nil, key.isUnverified
		fetch.label = admission.GetLabel(ctx).ForRead(key.length).WithDeadline(time.Now().Add(fetchTimeout))
		fetch.preparesConnections = object.IsSmallChunk(key.address.Size) && fetch.label.Class == admission.ClassInteractive
		fetch.addChunkRange(key.address.Size, key.offset, key.length)
		return fetch
	}
	for startedAt := time.Now(); ; {
		fetch := newFetch(record)
		fetch.refreshesRecord = true
		pieces, readErr := fetch.runFetch(ctx)
		if readErr == nil || ctx.Err() != nil {
			return pieces, readErr
		}
		previous := record
		if record, err = c.fetchRecord(ctx, record.Id); err != nil {
			return nil, err
		}
		if !slices.Equal(record.disks, previous.disks) {
			continue
		}
		if pieces := c.readWithFormerMembers(ctx, record, fetch, newFetch); pieces != nil {
			return pieces, nil
		}
		switch {
		case errors.Is(readErr, object.ShardDamaged):
			c.options.Logger.Error("a chunk is unreadable", "error", readErr)
			return nil, object.NewError(object.InternalError, "%v", readErr)
		case time.Since(startedAt) > readRetryTimeout:
			return nil, readErr
		default:
			if clock.WaitForDuration(ctx, 2*retryInterval) != nil {
				return nil, context.Cause(ctx)
			}
		}
	}
}

// recordLargeRead reports whether this gateway reads the chunk so often that the local copy should be
// cached too. Until then all gateways read one copy, which the disks then have to deliver only once.
func (c *Client) recordLargeRead(key readKey) (isHot bool) {
	readSize, _ := c.readSizes.getValue(key.address)
	c.readSizes.putValue(key.address, readSize+int64(key.length))
	return readSize >= hotReadCount*int64(key.address.Size)
}

// RebuildShard computes the shard in slot from the other members of volume, at repair priority.
// The caller releases the result. The error is object.ShardDamaged if too few members have the
// chunk, and object.ServiceUnavailable if too few answered.
func (c *Client) RebuildShard(ctx context.Context, volume *pb.Volume, chunk *pb.ChunkID, chunkSize, slot int) (buffer.Slice, error) {
	record, err := c.newRecord(volume)
	if err != nil {
		return buffer.Slice{}, err
	}
	if slot < 0 || slot >= len(record.disks) || chunkSize < 0 || chunkSize > object.MaxStoredChunkSize {
		return buffer.Slice{}, object.NewError(object.InvalidArgument, "slot %d or chunk size %d is out of range for volume %d", slot, chunkSize, volume.Id)
	}
	record.disks[slot] = nil
	fetch := c.newFetch(record, chunk, true)
	fetch.addPiece(shardRange{slot, 0, GetShardSize(volume.Code, chunkSize)})
	pieces, err := fetch.runFetch(ctx)
	if err != nil {
		return buffer.Slice{}, err
	}
	return pieces[0], nil
}

type readKey struct {
	address        ChunkAddress
	offset, length int
	isUnverified   bool
}

// readCoalescer lets concurrent identical reads share one.
type readCoalescer struct {
	mutex   sync.Mutex
	flights map[readKey]*readFlight
}

type readFlight struct {
	// done is created by the first follower.
	done          chan struct{}
	followerCount int
	pieces        []buffer.Slice
	err           error
	// isAbandoned means that the leader's own context ended.
	isAbandoned bool
}

func (r *readCoalescer) joinRead(ctx context.Context, key readKey, read func(context.Context, readKey) ([]buffer.Slice, error)) ([]buffer.Slice, error) {
	r.mutex.Lock()
	for r.flights[key] != nil {
		flight := r.flights[key]
		if flight.followerCount++; flight.done == nil {
			flight.done = make(chan struct{})
		}
		r.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-flight.done:
		}
		if !flight.isAbandoned {
			return slices.Clone(flight.pieces), flight.err
		}
		r.mutex.Lock()
	}
	flight := &readFlight{}
	r.flights[key] = flight
	r.mutex.Unlock()

	pieces, err := read(ctx, key)
	r.mutex.Lock()
	delete(r.flights, key)
	r.mutex.Unlock()
	if flight.done != nil {
		flight.pieces, flight.err, flight.isAbandoned = slices.Clone(pieces), err, err != nil && ctx.Err() != nil
		for _, piece := range pieces {
			for range flight.followerCount {
				piece.Owner.Retain()
			}
		}
		close(flight.done)
	}
	return pieces, err
}
