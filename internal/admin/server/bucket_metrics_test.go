package server

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const unavailableRangeCount = 10_000

// partialCluster has a bucket with the ID 1, whose ranges never answer, and one with the ID 2.
type partialCluster struct{}

func (partialCluster) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response := &pb.ControlResponse{Status: &pb.ClusterStatus{ClusterVersion: clusterversion.Latest}}
	if request.GetListRanges() != nil {
		start := keys.GetBucketSpan(1).Start
		for index := range unavailableRangeCount + 1 {
			end := keys.MakeObjectKey(1, fmt.Sprintf("%05d", index))
			if index >= unavailableRangeCount-1 {
				end = keys.GetBucketSpan(uint64(index - unavailableRangeCount + 2)).End
			}
			location := &pb.RangeLocation{Range: &pb.RangeDescriptor{StartKey: start, EndKey: end}}
			response.RangeReports, start = append(response.RangeReports, &pb.RangeReport{Location: location}), end
		}
	}
	return response, nil
}

func (partialCluster) QuerySystem(_ context.Context, _ keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	if query.GetListBuckets().AfterName != "" {
		return &pb.SystemResult{}, nil
	}
	return &pb.SystemResult{Buckets: []*pb.Bucket{{Name: "a", Id: 1, Config: &pb.BucketConfig{}}, {Name: "b", Id: 2, Config: &pb.BucketConfig{}}}}, nil
}

func (partialCluster) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	if bytes.Compare(key, keys.GetBucketSpan(1).End) < 0 {
		<-ctx.Done()
	}
	page := &pb.UsagePage{Terms: []*pb.Usage{{BucketId: 2, ObjectCount: 7}}, NextKey: query.GetGetUsage().EndKey}
	return &pb.QueryResult{UsagePage: page}, ctx.Err()
}

func TestUnavailableRangesHideOnlyTheUsageOfTheirBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usages, err := admin.ListBucketUsage(t.Context(), partialCluster{})
		require.NoError(t, err)
		require.Equal(t, []bool{true, false}, []bool{usages[0].IsUnavailable, usages[1].IsUnavailable})
		gauges := map[string]float64{}
		addBucketGauges(usages, func(name, _ string, value float64, labels prometheus.Labels) {
			gauges[name+"/"+labels["bucket"]] = value
		})
		require.Subset(t, gauges, map[string]float64{"cluster_usage_complete/": 0, "cluster_buckets/": 2, "bucket_objects/b": 7})
		require.NotContains(t, gauges, "bucket_objects/a")
	})
}
