package metadataclient

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestLastVolumeIDIsFoundAcrossGapsAndRanges(t *testing.T) {
	t.Parallel()
	for _, objectIDs := range [][]uint64{{}, {1}, {1, 2, 3}, {7, 1000}, {2, 65_538, 65_539}, {object.FirstArchiveVolumeID - 1}} {
		for _, ids := range [][]uint64{objectIDs, append(slices.Clone(objectIDs), object.FirstArchiveVolumeID+5)} {
			queryCount := 0
			querySystem := func(_ context.Context, key keys.RangeKey, _ *pb.SystemQuery) (*pb.SystemResult, error) {
				queryCount++
				result := &pb.SystemResult{RangeEndKey: keys.SpaceVolume.GetSpan().End}
				if splitKey := keys.MakeVolumeKey(500); bytes.Compare(key, splitKey) < 0 {
					result.RangeEndKey = splitKey
				}
				for _, id := range ids {
					if len(result.Volumes) == 0 && (keys.Span{Start: key, End: result.RangeEndKey}).Contains(keys.MakeVolumeKey(id)) {
						result.Volumes = []*pb.Volume{{Id: id}}
					}
				}
				return result, nil
			}
			lastID, err := findLastVolumeID(t.Context(), querySystem)
			require.NoError(t, err)
			require.Equal(t, slices.Max(append([]uint64{0}, objectIDs...)), lastID)
			require.Less(t, queryCount, 40)
		}
	}
}
