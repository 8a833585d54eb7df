package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestQuarantineCoversEveryResumeAndSurvivesASplit(t *testing.T) {
	const second = 1_000_000
	store, key := objectstatetest.NewStore(t), keys.MakeObjectKey(1, "z")
	for start := int64(10); start <= 100; start += 10 {
		resume := &pb.ResumeRange{Quarantine: &pb.UptimeInterval{StartUs: start * second, EndUs: (start + 2) * second}}
		store.ApplyCommand(key, &pb.Command{Operation: &pb.Command_ResumeRange{ResumeRange: resume}})
	}
	store.SplitRange(keys.MakeObjectKey(1, "m"))
	store.ApplyCommand(key, &pb.Command{Time: &pb.CommandTime{UptimeUs: 200 * second},
		Operation: &pb.Command_AdvanceFloor{AdvanceFloor: &pb.AdvanceFloor{LagUs: second}}})
	getState := func(start int64) pb.ChunkState {
		id := object.NewWriteID(start * second)
		chunk := &pb.ChunkReference{Owner: &pb.ChunkOwner{RangeKey: key, ContentId: id[:], PartNumber: 1}, WriteId: id[:]}
		check := &pb.CheckChunks{Chunks: []*pb.ChunkReference{chunk}}
		return store.RunQuery(key, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}}).ChunkStates[0]
	}
	for start := int64(10); start <= 100; start += 10 {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(start), start)
		require.Equal(t, pb.ChunkState_CHUNK_STATE_QUARANTINED, getState(start+2), start)
	}
	for _, start := range []int64{9, 95, 103} {
		require.Equal(t, pb.ChunkState_CHUNK_STATE_RECLAIMABLE, getState(start), start)
	}
}
