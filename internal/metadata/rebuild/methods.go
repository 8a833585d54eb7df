package rebuild

import (
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// Methods of metadata nodes. They need no controller, and work on a node that is empty, stale or rolled back.
var (
	// SurveyStore changes nothing.
	SurveyStore = rpc.NewMethod[pb.Empty, pb.StoreInventory](191, rpc.LaneBackground)
	// fenceStore answers once the fenced replicas have durably stopped.
	fenceStore = rpc.NewMethod[pb.FenceRequest, pb.StoreInventory](192, rpc.LaneBackground)
	// selectLocalBoots calls replica.Store.SelectLocalBoots. Its messages have only boots. Releases before cluster version 6 lack it.
	selectLocalBoots = rpc.NewMethod[pb.WitnessState, pb.WitnessState](199, rpc.LaneBackground)
	// PlanRanges lists the archive and chooses the source of every key. It changes nothing.
	PlanRanges = rpc.NewMethod[pb.PlanRequest, pb.PlanResponse](193, rpc.LaneBackground)
	// RebuildRange fails with object.NotFound if the source is unreadable, and with object.Conflict if a later round has fenced
	// the span. After any other error the same request may be repeated.
	RebuildRange = rpc.NewMethod[pb.RebuildRequest, pb.RebuildResponse](194, rpc.LaneBackground)
	// ListLocalBuckets reads the node's replica of the system range, which need not serve. The third release lacks it.
	ListLocalBuckets = rpc.NewMethod[pb.ListBuckets, pb.SystemResult](195, rpc.LaneBackground)
)
