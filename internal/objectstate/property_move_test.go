package objectstate_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// TestChunkMovesMatchModel adds prompt, delayed and duplicated MoveChunk commands, and sweeps of their targets, to the
// steps of TestOperationsMatchModel. No referenced address may be deleted, and every other one must be in the end.
func TestChunkMovesMatchModel(t *testing.T) {
	for seed := range uint64(propertySeedCount / 2) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 100+seed)
			for range propertyStepCount {
				switch choice := s.random.IntN(20); {
				case choice < 3:
					s.startMove(s.chunks)
				case choice < 6 && len(s.moves) > 0:
					s.deliverMove(s.moves[len(s.moves)-1-s.random.IntN(min(len(s.moves), pickOne(s.random, 3, 40)))])
				case choice < 7:
					s.sweepMoves()
				}
				s.runStep()
			}
			s.verifyFinalMoves()
		})
	}
}

// TestMovesOfSharedContentMatchModel concentrates writes, rollbacks, moves and deletions on two keys of a versioned bucket.
func TestMovesOfSharedContentMatchModel(t *testing.T) {
	for seed := range uint64(propertySeedCount / 4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, 200+seed)
			bucket, hasSharedMove := s.buckets[1], false
			for range propertyStepCount {
				name := pickOne(s.random, "a", "a/b")
				switch choice := s.random.IntN(20); {
				case choice < 7:
					s.deliverAttempt(s.addAttempt(bucket, name, s.generateCommand(bucket.getKey(name))))
				case choice < 9:
					s.deleteRandomVersion(bucket, name)
				case choice < 11:
					s.advanceTime(hour)
					s.rollBackBucket(bucket)
					s.startMove(s.listSharedChunks(bucket.getKey(name)))
				case choice < 14:
					s.startMove(s.chunks)
				case choice < 16 && len(s.moves) > 0:
					s.deliverMove(s.moves[len(s.moves)-1-s.random.IntN(min(len(s.moves), 20))])
				case choice < 17:
					s.reclaimChunks()
					s.sweepMoves()
					s.verifyUsage()
					hasSharedMove = hasSharedMove || slices.ContainsFunc(s.moves, func(m *move) bool {
						return m.isApplied && m.bucket.getKey(m.name).isShared(m.Chunk)
					})
				case choice < 18:
					s.changeConfig(bucket)
				default:
					s.runStep()
				}
			}
			require.True(t, hasSharedMove)
			s.verifyFinalUsage()
			s.verifyFinalMoves()
		})
	}
}

func (s *simulation) deleteRandomVersion(bucket *modelBucket, name string) {
	if versions := bucket.getKey(name).versions; len(versions) > 0 {
		command := newDeleteAt(s.elapsed, &pb.VersionID{Sequence: pickOne(s.random, versions...).sequence})
		command.Token = &pb.RequestToken{Id: s.generateTokenID(), WindowUs: tokenWindow}
		s.deliverAttempt(s.addAttempt(bucket, name, command))
	}
}

// isShared reports whether several versions reference chunk.
func (k *modelKey) isShared(chunk *pb.ChunkReference) bool {
	return len(slices.DeleteFunc(k.listParts(), func(part *pb.Part) bool { return !bytes.Equal(part.WriteId, chunk.WriteId) })) > 1
}

func (s *simulation) listSharedChunks(k *modelKey) []*pb.ChunkReference {
	return slices.DeleteFunc(slices.Clone(s.chunks), func(chunk *pb.ChunkReference) bool { return !k.isShared(chunk) })
}

func (s *simulation) verifyFinalMoves() {
	t := s.t
	s.verifyFinalState()
	s.sweepMoves()
	require.Greater(t, len(s.isVacated), 10)
	for _, m := range s.moves {
		_, volumeID := m.findPart()
		require.NotEqual(t, volumeID == m.TargetVolumeId, s.isDeleted[makeAddress(m.TargetVolumeId, m.Chunk)], "target of %v", m.MoveChunk)
		require.True(t, !m.isApplied || s.isDeleted[makeAddress(m.SourceVolumeId, m.Chunk)], "source of %v", m.MoveChunk)
	}
}

// move is an attempt whose shards are in its target.
type move struct {
	*pb.MoveChunk
	bucket    *modelBucket
	name      string
	isApplied bool
}

func makeAddress(volumeID uint64, chunk *pb.ChunkReference) objectstate.ChunkAddress {
	return objectstate.ChunkAddress{VolumeID: volumeID, WriteID: object.WriteID(chunk.WriteId), Index: chunk.ChunkIndex}
}

func (k *modelKey) listParts() (parts []*pb.Part) {
	for _, v := range k.versions {
		parts = append(parts, v.parts...)
	}
	for _, upload := range k.uploads {
		parts = append(parts, sortParts(upload.parts)...)
	}
	return parts
}

// findPart returns the model's part with the chunk and the chunk's volume, or nil and 0.
func (m *move) findPart() (*pb.Part, uint64) {
	for _, part := range m.bucket.getKey(m.name).listParts() {
		if bytes.Equal(part.WriteId, m.Chunk.WriteId) && int(m.Chunk.ChunkIndex) < len(part.VolumeIds) {
			return part, part.VolumeIds[m.Chunk.ChunkIndex]
		}
	}
	return nil, 0
}

// startMove picks a chunk of any age, which need not be referenced. Target IDs have varints of several lengths.
func (s *simulation) startMove(chunks []*pb.ChunkReference) {
	if len(chunks) == 0 {
		return
	}
	chunk := chunks[len(chunks)-1-s.random.IntN(min(len(chunks), pickOne(s.random, 3, 30, 300)))].CloneVT()
	chunk.ChunkIndex = pickOne[uint32](s.random, 0, 0, 1)
	m := &move{MoveChunk: &pb.MoveChunk{
		Chunk: chunk, SourceVolumeId: testVolumeID, TargetVolumeId: uint64(100 + len(s.moves)), ReencodingUptimeUs: startUptime + s.elapsed,
	}}
	bucketID, name, _ := keys.RangeKey(chunk.Owner.RangeKey).ParseObjectKey()
	for _, bucket := range s.buckets {
		if bucket.id == bucketID {
			m.bucket, m.name = bucket, string(name)
		}
	}
	if s.moves = append(s.moves, m); s.random.IntN(2) == 0 {
		s.deliverMove(m)
	}
}

func (s *simulation) deliverMove(m *move) {
	command := &pb.Command{
		Time: makeTime(m.ReencodingUptimeUs - startUptime), RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MoveChunk{MoveChunk: m.MoveChunk},
	}
	part, volumeID := m.findPart()
	if volumeID == m.SourceVolumeId && m.ReencodingUptimeUs >= startUptime+s.elapsed-propertyFloorLag {
		part.VolumeIds[m.Chunk.ChunkIndex], m.isApplied = m.TargetVolumeId, true
		s.isVacated[makeAddress(m.SourceVolumeId, m.Chunk)] = true
	}
	s.forEachStore(func(store *objectstatetest.Store) {
		switch code := object.Code(store.ApplyCommand(m.Chunk.Owner.RangeKey, command).Error.GetCode()); {
		case !m.isApplied:
			require.Equal(s.t, object.Conflict, code)
		case part != nil:
			require.Empty(s.t, code)
		}
	})
	s.verifyKey(m.bucket, m.name)
	s.verifyMove(m)
}

// verifyMove checks that a referenced address has its bytes, and that only the reclaimer deletes a vacated one.
func (s *simulation) verifyMove(m *move) {
	if _, volumeID := m.findPart(); volumeID != 0 {
		require.False(s.t, s.isDeleted[makeAddress(volumeID, m.Chunk)], "chunk of %v in volume %d", m.MoveChunk, volumeID)
	}
	if m.isApplied && !s.isDeleted[makeAddress(m.SourceVolumeId, m.Chunk)] {
		require.Equal(s.t, pb.ChunkState_CHUNK_STATE_UNDECIDED, getChunkState(s.store, m.SourceVolumeId, m.Chunk))
	}
}

func (s *simulation) sweepMoves() {
	for _, m := range s.moves {
		request := &pb.CheckChunks{VolumeId: m.TargetVolumeId, Chunks: []*pb.ChunkReference{m.Chunk}, ReencodingUptimeUs: m.ReencodingUptimeUs}
		result := s.store.RunQuery(m.Chunk.Owner.RangeKey, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: request}})
		if result.ChunkStates[0] == pb.ChunkState_CHUNK_STATE_RECLAIMABLE {
			s.isDeleted[makeAddress(m.TargetVolumeId, m.Chunk)] = true
		}
		s.verifyMove(m)
	}
}
