package volumefile

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// hasFencedShard requires the mutex.
func (m *Member) hasFencedShard(headers ShardHeaders) bool {
	for input := (packed.Decoder{Data: headers}); len(m.fences) > 0 && len(input.Data) > 0; {
		shard := decodeNextShard(&input)
		if _, isFenced := m.fences[delegation.ID(shard.id[:delegation.IDSize])]; isFenced {
			return true
		}
	}
	return false
}

func reportFence(done func(error)) func(error) {
	return func(err error) { done(cmp.Or[error](err, object.ShardFenced)) }
}

// FenceDelegation makes later client writes with a write ID of id end in object.ShardFenced, although they are stored. It returns
// once every write accepted before has completed.
func (m *Member) FenceDelegation(id delegation.ID) error {
	m.mutex.Lock()
	switch {
	case m.isSealed:
		m.fences = nil
	case m.fences == nil:
		m.fences = map[delegation.ID]struct{}{id: {}}
	default:
		m.fences[id] = struct{}{}
	}
	m.mutex.Unlock()
	return m.commitMarks(nil, nil, 0)
}

// ReadDelegatedShards returns the intact shards with a write ID of id. It fails if read errors may hide one.
func (m *Member) ReadDelegatedShards(id delegation.ID) (*pb.RecallShardsResponse, error) {
	m.checkPath()
	response := &pb.RecallShardsResponse{}
	for index := range delegation.MaxPartCount {
		var chunkID ChunkID
		writeID := id.MakeWriteID(index)
		copy(chunkID[:], writeID[:])
		shard := &pb.RecalledShard{}
		found, err := m.readEntry(chunkID, func(f *memberFile, found entry) (err error) {
			if shard.Header, err = f.readShardHeader(found); err != nil {
				return err
			}
			content, err := f.readRange(found, 0, 0, &m.store.recentReads)
			if err == nil {
				shard.Content = bytes.Clone(content.Bytes)
				content.Release()
			}
			return err
		})
		switch {
		case err == nil && !found.isDamaged():
			response.Shards = append(response.Shards, shard)
		case errors.Is(err, object.NoSuchShard):
		case err == nil || errors.Is(err, errRecordDamaged) && !IsReadFailure(err):
			response.DamagedIndexes |= 1 << index
		default:
			return nil, err
		}
	}
	var history pb.ListShardsResponse
	if m.setHistoryFlags(&history); history.HasUnreadRecords {
		return nil, object.NewError(object.ShardUnreadable, "read errors hide records of %q", m.path)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A confirmed repair restores only what its sources had, and the unread members may have had more.
	if m.lossCount > 0 {
		response.DamagedIndexes = math.MaxUint64
	}
	response.HasFullHistory = history.HasFullHistory && response.DamagedIndexes == 0
	return response, nil
}
