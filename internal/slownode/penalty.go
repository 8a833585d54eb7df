package slownode

import (
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// LeadershipPenalty ranks the metadata stores that should not lead. A leader yields to a voter with a lower one. It is only a preference.
type LeadershipPenalty int

// The penalties, in ascending order.
const (
	PenaltyNone LeadershipPenalty = iota
	// PenaltyPartial is that of a store that fewer clients reach than a peer.
	PenaltyPartial
	PenaltySlow
	// PenaltyUnusable is that of a store that cannot answer requests.
	PenaltyUnusable
)

// StoreCondition is everything that speaks against a store as a leader, whatever the range. The store itself, its peers and the
// controller each fill it from what they know, and then decide by the same rules, so that none reverses another's transfer.
type StoreCondition struct {
	// IsIsolated means that the store is cut off from the controller or from half of the clients, and IsPartiallyIsolated from fewer.
	IsIsolated, IsPartiallyIsolated bool
	// IsExcluded is the verdict of the Detector.
	IsExcluded    bool
	IsReadStalled bool
	// IsFull means that the disk is full, and RefusesNewData that the store's ranges lack space under any leader.
	IsFull, RefusesNewData bool
}

// GetReportedCondition returns the controller's view of a metadata node, which may be nil.
func GetReportedCondition(node *pb.NodeStatus) StoreCondition {
	report := node.GetReport()
	isolation := report.GetLatency().GetIsolation()
	return StoreCondition{
		IsIsolated: isolation != nil && !isolation.IsPartial, IsPartiallyIsolated: isolation.GetIsPartial(),
		IsExcluded: len(node.GetExclusions()) > 0,
		IsFull:     slices.ContainsFunc(report.GetDisks(), object.IsMetadataDiskFull), RefusesNewData: report.GetRefusesNewData(),
	}
}

// GetPenalty ignores the disk's space: the controller moves those leaderships, because it knows which stores have room.
func (c StoreCondition) GetPenalty() LeadershipPenalty {
	switch {
	case c.IsIsolated || c.IsReadStalled:
		return PenaltyUnusable
	case c.IsExcluded:
		return PenaltySlow
	case c.IsPartiallyIsolated:
		return PenaltyPartial
	default:
		return PenaltyNone
	}
}

// IsSlow reports whether the store is the last choice for leaderships and replicas. A partially isolated one is not: it is a
// better leader than a full or draining store.
func (c StoreCondition) IsSlow() bool { return c.GetPenalty() >= PenaltySlow }

// BlocksNewData reports whether only the leadership of this store would make a range refuse new data.
func (c StoreCondition) BlocksNewData() bool { return c.IsFull && !c.RefusesNewData }

// DelaysCampaigns reports whether every other voter should campaign first.
func (c StoreCondition) DelaysCampaigns() bool { return c.IsSlow() || c.BlocksNewData() }
