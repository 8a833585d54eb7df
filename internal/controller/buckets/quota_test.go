package buckets

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestAllowanceEndsAtAStatedExcess(t *testing.T) {
	t.Parallel()
	for maxBytes, allowanceSize := range map[int64]int64{1000: 1 << 30, 1000 << 30: 10 << 30} {
		below, allowing := &pb.Quota{MaxBytes: maxBytes}, &pb.Quota{MaxBytes: maxBytes, IsExceeded: true, HasAllowance: true}
		exhausted := &pb.Quota{MaxBytes: maxBytes, IsExceeded: true}
		for _, previous := range []*pb.Quota{below, allowing, exhausted} {
			for used, expected := range map[UsedBytes]*pb.Quota{
				{Count: maxBytes - 1}: below, {Count: maxBytes}: allowing, {Count: maxBytes + allowanceSize - 1}: allowing,
				{Count: maxBytes + allowanceSize}: exhausted, {IsLowerBound: true}: previous,
			} {
				require.True(t, expected.EqualVT(used.AssessQuota(previous, clusterversion.Version5)), "%v after %v", used, previous)
			}
		}
		require.True(t, exhausted.EqualVT(UsedBytes{Count: maxBytes}.AssessQuota(below, clusterversion.Version4)))
	}
}
