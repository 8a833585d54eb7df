package health

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	rangeProbeInterval = 500 * time.Millisecond
	// maxProberCount is the number of storage nodes that must all have read a span.
	maxProberCount = 3
)

// spanSet is immutable, and keyed by the start and the end of a span.
type spanSet map[[2]string]bool

func makeSpanKey(start, end []byte) [2]string { return [2]string{string(start), string(end)} }

// RunRangeProbes has storage nodes read the spans that the heartbeats show as unavailable, until the term ends.
func (e *Evaluator) RunRangeProbes() {
	for e.term.SleepFor(rangeProbeInterval) {
		served := e.probeUnavailableSpans()
		e.partitionedSpans.Store(&served)
	}
}

func (e *Evaluator) probeUnavailableSpans() spanSet {
	request := &pb.RangeProbeRequest{}
	for _, node := range e.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA) {
		if !node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			request.SilentAddresses = append(request.SilentAddresses, node.Report.Address)
		}
	}
	if len(request.SilentAddresses) == 0 {
		return nil
	}
	topology := e.getTopology()
	for _, gap := range listGaps(topology.Ranges) {
		request.Spans = append(request.Spans, &pb.ProbedSpan{StartKey: gap.Start, EndKey: gap.End})
	}
	for _, report := range topology.Ranges {
		if descriptor := report.Location.Range; e.ranges.IsUnavailable(report, topology.AssessRange(report)) {
			request.Spans = append(request.Spans, &pb.ProbedSpan{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey})
		}
	}
	if len(request.Spans) == 0 {
		return nil
	}
	return e.collectServedSpans(e.term.GetContext(), request)
}

// collectServedSpans asks storage nodes that are evenly spaced in name order, so that they are likely in different racks.
func (e *Evaluator) collectServedSpans(ctx context.Context, request *pb.RangeProbeRequest) spanSet {
	candidates := slices.DeleteFunc(e.nodes.ListNodes(pb.NodeRole_NODE_ROLE_STORAGE), func(node *pb.NodeStatus) bool {
		return !node.IsLive || nodes.IsUnreachable(node) || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED ||
			node.Report.MaxClusterVersion < clusterversion.Version6
	})
	responses := make([]*pb.RangeProbeResponse, min(len(candidates), maxProberCount))
	var calls sync.WaitGroup
	for index := range responses {
		address := candidates[index*len(candidates)/len(responses)].Report.Address
		// A node that does not answer has read no span.
		calls.Go(func() { responses[index], _ = e.probeRanges(ctx, address, request) })
	}
	calls.Wait()
	readerCounts, served := map[uint32]int{}, spanSet{}
	for _, response := range responses {
		for _, index := range response.GetServedIndexes() {
			readerCounts[index]++
		}
	}
	for index, span := range request.Spans {
		if count := readerCounts[uint32(index)]; count > 0 && count == len(responses) {
			served[makeSpanKey(span.StartKey, span.EndKey)] = true
		}
	}
	return served
}

// listGaps returns the spans that no report covers, cut at the first object key.
func listGaps(reports []*pb.RangeReport) (gaps []keys.Span) {
	boundary := keys.SpaceObject.GetSpan().Start
	for _, gap := range directory.FindGaps(reports) {
		if gap.Contains(boundary) && !slices.Equal(gap.Start, boundary) {
			gaps, gap.Start = append(gaps, keys.Span{Start: gap.Start, End: boundary}), boundary
		}
		gaps = append(gaps, gap)
	}
	return gaps
}
