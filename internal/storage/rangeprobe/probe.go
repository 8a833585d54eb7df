// Package rangeprobe tells the controller whether storage nodes can read the ranges whose metadata nodes it does not hear.
// Heartbeats cannot show that: those nodes may be cut off from the controller only.
package rangeprobe

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	contactTimeout = time.Second
	// readTimeout exceeds the time within which metadataclient.SumUsage starts all spans.
	readTimeout = 3 * time.Second
	// CallTimeout bounds a call of Method.
	CallTimeout = contactTimeout + readTimeout + time.Second
)

// Method is served by the storage nodes that support cluster version 6.
var Method = rpc.NewMethod[pb.RangeProbeRequest, pb.RangeProbeResponse](226, rpc.LaneBackground)

// RegisterHandler serves Method.
func RegisterHandler(server *rpc.Server, transport *rpc.Client, metadata *metadataclient.Client) {
	Method.Handle(server, func(ctx context.Context, request *pb.RangeProbeRequest) (*pb.RangeProbeResponse, error) {
		if !canReachAnyNode(ctx, transport, request.SilentAddresses) {
			return &pb.RangeProbeResponse{}, nil
		}
		return &pb.RangeProbeResponse{ServedIndexes: listServedSpans(ctx, metadata, request.Spans)}, nil
	})
}

// canReachAnyNode keeps the reads, and their retries, away from a cluster whose nodes are down.
func canReachAnyNode(ctx context.Context, transport *rpc.Client, addresses []string) bool {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	answers := make(chan bool, len(addresses))
	for _, address := range addresses {
		go func() {
			_, err := slownode.ProbeAddress(ctx, transport, address)
			answers <- err == nil
		}()
	}
	for range addresses {
		if <-answers {
			return true
		}
	}
	return false
}

func listServedSpans(ctx context.Context, metadata *metadataclient.Client, probed []*pb.ProbedSpan) (indexes []uint32) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	spans, hasFailed := make([]keys.Span, len(probed)), make([]bool, len(probed))
	var objectSpans []keys.Span
	var reads sync.WaitGroup
	for index, span := range probed {
		if spans[index] = (keys.Span{Start: span.StartKey, End: span.EndKey}); spans[index].Start.GetSpace() == keys.SpaceObject {
			objectSpans = append(objectSpans, spans[index])
		} else {
			reads.Go(func() { hasFailed[index] = readSystemSpan(ctx, metadata, spans[index]) != nil })
		}
	}
	sums, _ := metadataclient.SumUsage(ctx, metadata.Query, objectSpans) // FailedSpans has the failures.
	reads.Wait()
	for index, span := range spans {
		if !hasFailed[index] && !slices.ContainsFunc(sums.FailedSpans, span.Overlaps) {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func readSystemSpan(ctx context.Context, metadata *metadataclient.Client, span keys.Span) error {
	query := &pb.SystemQuery{Operation: &pb.SystemQuery_GetRecoveryEpoch{GetRecoveryEpoch: &pb.Empty{}}}
	for bytes.Compare(span.Start, span.End) < 0 {
		result, err := metadata.QuerySystem(ctx, span.Start, query)
		if err != nil {
			return err
		}
		span.Start = result.RangeEndKey
	}
	return nil
}
