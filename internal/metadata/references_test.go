package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func (d *damagedRange) scanReferences(maxChunkCount uint32, volumeIDs ...uint64) *pb.ReferencePage {
	key := makeTestKey("")
	start, end := keys.GetBucketSpan(1).GetBounds(keys.ColumnPart)
	request := &pb.ScanReferences{Start: start, End: end, MaxChunkCount: maxChunkCount, VolumeIds: volumeIDs}
	result, err := d.client.RequireMajority().Query(d.Context(), key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}})
	require.NoError(d, err)
	return result.ReferencePage
}

func TestLeaderWithoutPartRecordsHidesNoReference(t *testing.T) {
	d := startDamagedRange(t)
	part := d.putObject("image")
	expected := &pb.VolumeDigest{VolumeId: 1, ReferencedCount: 1, ReferencedDigest: object.HashChunk(object.WriteID(part.WriteId), 0)}
	require.Equal(t, expected.String(), d.scanReferences(100).Digests[0].String())

	leader, followers := d.waitForReplicas(makeTestKey("image"))
	leader.deleteColumn(t, keys.ColumnPart, keys.SpaceObject)
	require.True(t, d.scanReferences(100).Digests[0].IsDisputed)
	require.NotZero(t, leader.disagreementCount.Load())

	followers[0].stopNode()
	chunks := d.scanReferences(100, 1).Chunks
	require.Len(t, chunks, 1)
	require.Equal(t, part.WriteId, chunks[0].WriteId)
}

func TestFollowersReadTheLeadersPage(t *testing.T) {
	d := startDamagedRange(t)
	for _, objectKey := range []string{"a", "b", "c"} {
		d.putObject(objectKey)
	}
	leader, _ := d.waitForReplicas(makeTestKey("a"))
	page := d.scanReferences(2)
	require.EqualValues(t, 2, page.Digests[0].ReferencedCount)
	require.False(t, page.Digests[0].IsDisputed)
	require.Zero(t, leader.disagreementCount.Load())
	nextKey, _, err := keys.ParseRecordKey(nil, page.End)
	require.NoError(t, err)
	require.Equal(t, makeTestKey("c"), nextKey)
}

func TestDelayedRaiseFloorRefusesOnlyEarlierWrites(t *testing.T) {
	d := startDamagedRange(t)
	key, floor := makeTestKey("image"), time.Minute.Microseconds()
	putAt := func(uptime int64) error {
		_, err := d.client.Propose(t.Context(), key, objectstatetest.NewPut(d.GetTime(), objectstatetest.NewPart(1, 1, uptime, 1), nil))
		return err
	}
	require.NoError(t, putAt(floor-1000), "which takes the range's uptime far beyond that of the request")
	request := &pb.RaiseFloor{Time: &pb.CommandTime{UptimeUs: floor + time.Second.Microseconds()}, FloorUptimeUs: floor}
	require.NoError(t, d.client.RequireMajority().RaiseFloor(t.Context(), key, request))
	require.Equal(t, floor, d.scanReferences(0).FloorUptimeUs)
	require.ErrorIs(t, putAt(floor-1000), object.ServiceUnavailable)
	require.NoError(t, putAt(floor))
}
