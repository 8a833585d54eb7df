package recovery

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// relinkCluster has a rebuilt range whose only chunk is in volume 1, of 2 copies. Volume 2 is a 2+1 target of a re-encoding.
type relinkCluster struct {
	mutex sync.Mutex
	store *objectstatetest.Store
	// members has a letter for each member of a volume: "i" for an intact shard, "d" for a deleted one, "p" for a placeholder,
	// "g" for a member that is gone, "r" for a replaced disk, and "u" for an unreachable one. A volume without letters has no record.
	members map[uint64]string
	// records are those of ScanVolumes.
	records []*pb.Volume
}

func (c *relinkCluster) ScanVolumes(_ context.Context, _ uint64, visit func(*pb.Volume)) error {
	for _, record := range c.records {
		visit(record)
	}
	return nil
}

func (c *relinkCluster) GetVolume(_ context.Context, volumeID uint64) (*pb.Volume, error) {
	if c.members[volumeID] == "" {
		return nil, object.NotFound
	}
	volume := &pb.Volume{Id: volumeID, Code: &pb.RedundancyCode{DataCount: uint32(volumeID), ParityCount: 1}}
	for index, letter := range c.members[volumeID] {
		volume.Members = append(volume.Members, &pb.VolumeMember{DiskId: uint64(index + 1), Address: string(letter)})
	}
	return volume, nil
}

func (c *relinkCluster) Query(_ context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := c.store.RunQuery(key, query)
	return result, object.DecodeError(result.Error)
}

func (c *relinkCluster) Propose(_ context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	outcome := c.store.ApplyCommand(key, command)
	return outcome, object.DecodeError(outcome.Error)
}

func TestLostReencodingIsRepeatedOnlyIfItsSourceWasReclaimed(t *testing.T) {
	for name, test := range map[string]struct {
		source, target   string
		expectedVolumeID uint64
	}{
		"the copies are deleted":            {"dd", "iii", 2},
		"the members are gone":              {"gg", "iiu", 2},
		"a read has left placeholders":      {"pp", "iii", 2},
		"the disks are replaced":            {"rr", "iii", 2},
		"the record is gone":                {"", "iii", 2},
		"one copy is deleted and one away":  {"du", "iii", 2},
		"a copy remains":                    {"di", "iii", 1},
		"the copies are only unreachable":   {"uu", "iii", 1},
		"the re-encoding has not completed": {"dd", "idd", 1},
	} {
		t.Run(name, func(t *testing.T) {
			now, key := &pb.CommandTime{WallUs: 1.8e15, UptimeUs: 1e12}, keys.MakeObjectKey(1, "image")
			c := &relinkCluster{store: objectstatetest.NewStore(t), members: map[uint64]string{1: test.source, 2: test.target}}
			require.Nil(t, c.store.ConfigureBucket(1, &pb.BucketConfig{Generation: 1}))
			part := objectstatetest.NewPart(1, object.ChunkSize, now.UptimeUs, 1)
			later := &pb.CommandTime{WallUs: now.WallUs + 100e6, UptimeUs: now.UptimeUs + 100e6}
			for _, command := range []*pb.Command{objectstatetest.NewPut(now, part, nil),
				{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: 1 << 32}}},
				{Time: later, RequiredVersion: clusterversion.Version3,
					Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{Epoch: 1 << 32, LastVolumeId: 2, FloorLagUs: 10e6}}},
			} {
				require.Nil(t, c.store.ApplyCommand(key, command).Error)
			}
			chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: part.WriteId, PartNumber: 1}, WriteId: part.WriteId}
			linker := &relinker{metadata: c, spans: []keys.Span{keys.SpaceObject.GetSpan()},
				listShards: func(_ context.Context, address string, _ *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
					if address == "i" || address == "p" {
						return &pb.ListShardsResponse{Shards: []*pb.ShardInfo{{Header: &pb.ShardHeader{Chunk: chunk}, IsDamaged: address == "p"}}}, nil
					}
					return nil, map[string]error{"g": object.NoSuchMember, "r": object.NoSuchDisk, "u": object.ServiceUnavailable}[address]
				}}
			target, err := c.GetVolume(t.Context(), 2)
			require.NoError(t, err)
			target.ReencodingUptimeUs = now.UptimeUs + 1

			count, err := linker.relinkVolume(t.Context(), target, &pb.TimeSample{WallUs: later.WallUs, UptimeUs: later.UptimeUs})
			require.NoError(t, err)
			require.EqualValues(t, test.expectedVolumeID-1, count)
			parts := c.store.RunQuery(key, &pb.Query{Operation: &pb.Query_GetParts{GetParts: &pb.GetParts{ContentId: part.WriteId, MaxParts: 1}}}).Parts
			require.Equal(t, []uint64{test.expectedVolumeID}, parts[0].VolumeIds)
		})
	}
}

func TestOnlyTargetsFromTheRecoveredFloorOnAreSearched(t *testing.T) {
	const floorUptimeUs = 900e6
	now, key := &pb.CommandTime{WallUs: 1.8e15, UptimeUs: 1000e6}, keys.MakeObjectKey(1, "image")
	c := &relinkCluster{store: objectstatetest.NewStore(t)}
	for index, uptimeUs := range []int64{0, floorUptimeUs - 1, floorUptimeUs, 0, 2000e6} {
		c.records = append(c.records, &pb.Volume{Id: uint64(1 + index), ReencodingUptimeUs: uptimeUs})
	}
	for _, command := range []*pb.Command{
		{Time: now, Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: now.UptimeUs - floorUptimeUs}}},
		{RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: 1 << 32}}},
		{Time: &pb.CommandTime{WallUs: now.WallUs + 5000e6, UptimeUs: now.UptimeUs + 5000e6}, RequiredVersion: clusterversion.Version3,
			Operation: &pb.Command_ReconcileRange{ReconcileRange: &pb.ReconcileRange{Epoch: 1 << 32, LastVolumeId: 5, FloorLagUs: 10e6}}},
	} {
		require.Nil(t, c.store.ApplyCommand(key, command).Error)
	}
	targets, err := (&relinker{metadata: c, spans: []keys.Span{keys.SpaceObject.GetSpan()}}).listTargets(t.Context())
	require.NoError(t, err)
	require.Equal(t, []*pb.Volume{c.records[4], c.records[2]}, targets)
}
