package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// startingController knows the second of two ranges at once, and the first from reportedAt.
type startingController struct {
	Reader
	reportedAt time.Time
}

func (c startingController) CallController(context.Context, *pb.ControlRequest) (*pb.ControlResponse, error) {
	span, splitKey := keys.GetFullSpan(), keys.MakeObjectKey(1, "m")
	reports := []*pb.RangeReport{
		{Location: &pb.RangeLocation{Range: &pb.RangeDescriptor{StartKey: span.Start, EndKey: splitKey}}},
		{Location: &pb.RangeLocation{Range: &pb.RangeDescriptor{StartKey: splitKey, EndKey: span.End}}},
	}
	if time.Now().Before(c.reportedAt) {
		reports = reports[1:]
	}
	return &pb.ControlResponse{Status: &pb.ClusterStatus{}, RangeReports: reports}, nil
}

func (startingController) QuerySystem(context.Context, keys.RangeKey, *pb.SystemQuery) (*pb.SystemResult, error) {
	return &pb.SystemResult{}, nil
}

func TestRangeListIsCompleteOrFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ranges, err := ListRanges(t.Context(), startingController{reportedAt: time.Now().Add(time.Second)}, keys.GetBucketSpan(1))
		require.NoError(t, err)
		require.Len(t, ranges, 2)

		controller := startingController{reportedAt: time.Now().Add(time.Hour)}
		_, err = ListRanges(t.Context(), controller, keys.GetBucketSpan(1))
		require.ErrorIs(t, err, object.ServiceUnavailable)
		ranges, err = ListRanges(t.Context(), controller, keys.GetBucketSpan(2))
		require.NoError(t, err)
		require.Len(t, ranges, 1)
	})
}
