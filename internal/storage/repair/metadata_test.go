package repair_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// metadata models the volume ranges, the object ranges and the cluster clock.
type metadata struct {
	mutex      sync.Mutex
	uptime     time.Duration
	records    map[uint64]*pb.Volume
	floors     [rangeCount]int64
	referenced map[object.WriteID]uint64
	// chunkStates overrides the pb.ChunkState of an object.WriteID.
	chunkStates sync.Map
	// isQuarantining makes every reclaimable chunk quarantined.
	isQuarantining bool
	// control answers the gateway's requests for open volumes.
	control func(context.Context, *pb.VolumeControlRequest) (*pb.VolumeControlResponse, error)
	// beforePut, if set, runs before a record is stored, and may fail the request.
	beforePut                func(*pb.Volume) error
	queryCount, advanceCount int
	// beforeMove, if set, runs before a MoveChunk command is applied.
	beforeMove func(*pb.MoveChunk)
	// key is the cluster key of all nodes, or nil.
	key atomic.Pointer[clusterkey.Key]
}

func (m *metadata) runLocked(function func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	function()
}

func (m *metadata) advanceUptime(duration time.Duration) {
	m.runLocked(func() { m.uptime += duration })
}

func (m *metadata) setChunkState(chunk *testChunk, state pb.ChunkState) {
	m.chunkStates.Store(object.WriteID(chunk.reference.WriteId), state)
}

func (m *metadata) GetTime() (now *pb.CommandTime) {
	m.runLocked(func() { now = &pb.CommandTime{UptimeUs: m.uptime.Microseconds()} })
	return now
}

func (*metadata) GetSettings() *pb.Settings {
	return &pb.Settings{
		ErasureCode:     &pb.RedundancyCode{DataCount: 4, ParityCount: 3},
		CommitFloorUs:   commitFloor.Microseconds(),
		RepairDelayUs:   time.Hour.Microseconds(),
		ScrubIntervalUs: time.Hour.Microseconds(),
	}
}

func (m *metadata) GetTimeSample() *pb.TimeSample {
	return &pb.TimeSample{UptimeUs: m.GetTime().UptimeUs}
}

func (*metadata) GetClusterVersion() clusterversion.Version { return clusterversion.Latest }

func (m *metadata) GetVolume(_ context.Context, id uint64) (record *pb.Volume, err error) {
	if m.runLocked(func() { record = m.records[id].CloneVT() }); record == nil {
		return nil, object.NotFound
	}
	return record, nil
}

func (m *metadata) PutVolume(_ context.Context, record *pb.Volume) (err error) {
	var hook func(*pb.Volume) error
	if m.runLocked(func() { hook = m.beforePut }); hook != nil {
		if err := hook(record); err != nil {
			return err
		}
	}
	m.runLocked(func() {
		if stored := m.records[record.Id]; stored.GetGeneration()+1 == record.Generation {
			m.records[record.Id] = record.CloneVT()
		} else if !stored.EqualVT(record) {
			err = object.Conflict
		}
	})
	return err
}

func (*metadata) FindLastVolumeID(context.Context) (uint64, error) { return 0, nil }

func (m *metadata) ScanVolumes(_ context.Context, _ uint64, visit func(*pb.Volume)) error {
	var records []*pb.Volume
	m.runLocked(func() { records = slices.Collect(maps.Values(m.records)) })
	for _, record := range records {
		visit(record)
	}
	return nil
}

func (m *metadata) CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response, err := m.control(ctx, request.GetVolume())
	return &pb.ControlResponse{Volume: response}, err
}

func getRangeIndex(key keys.RangeKey) uint64 {
	bucketID, _, _ := key.ParseObjectKey()
	return bucketID
}

// getRangeState reports the quarantine in the last range only, so that a worker has to ask all of them.
func (m *metadata) getRangeState(key keys.RangeKey) *pb.ReferencePage {
	if rangeIndex := getRangeIndex(key); rangeIndex < rangeCount-1 {
		return &pb.ReferencePage{RangeEndKey: keys.GetBucketSpan(rangeIndex).End}
	}
	page := &pb.ReferencePage{RangeEndKey: keys.SpaceObject.GetSpan().End}
	if m.isQuarantining {
		page.LastQuarantinedVolumeId = volumeID
	}
	return page
}

func (m *metadata) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.queryCount++
	if query.GetScanReferences() != nil {
		return &pb.QueryResult{ReferencePage: m.getRangeState(key)}, nil
	}
	result := &pb.QueryResult{}
	for _, chunk := range query.GetCheckChunks().Chunks {
		if getRangeIndex(chunk.Owner.RangeKey) != getRangeIndex(key) {
			break
		}
		state := pb.ChunkState_CHUNK_STATE_UNDECIDED
		if writeID := object.WriteID(chunk.WriteId); m.referenced[writeID] == query.GetCheckChunks().VolumeId {
			state = pb.ChunkState_CHUNK_STATE_REFERENCED
		} else if max(writeID.GetStartUptime(), query.GetCheckChunks().ReencodingUptimeUs) < m.floors[getRangeIndex(key)] {
			if state = pb.ChunkState_CHUNK_STATE_RECLAIMABLE; m.isQuarantining {
				state = pb.ChunkState_CHUNK_STATE_QUARANTINED
			}
		}
		if override, found := m.chunkStates.Load(object.WriteID(chunk.WriteId)); found {
			state = override.(pb.ChunkState)
		}
		result.ChunkStates = append(result.ChunkStates, state)
	}
	return result, nil
}

func (m *metadata) Propose(_ context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	if move := command.GetMoveChunk(); move != nil {
		return &pb.Outcome{}, m.moveChunk(key, move)
	}
	m.runLocked(func() {
		m.advanceCount++
		floor := &m.floors[getRangeIndex(key)]
		*floor = max(*floor, command.Time.UptimeUs-command.GetAdvanceFloor().LagUs)
	})
	return &pb.Outcome{}, nil
}

func (m *metadata) moveChunk(key keys.RangeKey, move *pb.MoveChunk) error {
	var hook func(*pb.MoveChunk)
	if m.runLocked(func() { hook = m.beforeMove }); hook != nil {
		hook(move)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	writeID := object.WriteID(move.Chunk.WriteId)
	if m.referenced[writeID] != move.SourceVolumeId || move.ReencodingUptimeUs < m.floors[getRangeIndex(key)] {
		return object.Conflict
	}
	m.referenced[writeID] = move.TargetVolumeId
	return nil
}
