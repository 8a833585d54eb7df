package witness

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// ExchangeExemptions makes a witness sync the exemptions that are higher than its own, and returns those that it then has.
// It is of cluster version 5. Package replica/widequorum has the protocol.
var ExchangeExemptions = rpc.NewMethod[pb.ExemptionRequest, pb.ExemptionResponse](186, rpc.LaneCommand)

// CompareExemptions orders two exemptions of one range, each of which may be nil.
func CompareExemptions(left, right *pb.Exemption) int {
	return cmp.Or(cmp.Compare(left.GetTerm(), right.GetTerm()), cmp.Compare(left.GetSerial(), right.GetSerial()))
}

// HasOnlyQueries reports whether request stores nothing.
func HasOnlyQueries(request *pb.ExemptionRequest) bool {
	return !slices.ContainsFunc(request.Exemptions, func(exemption *pb.Exemption) bool { return exemption.Term != 0 || exemption.JumpTerm != 0 })
}

// HasEveryExemption reports whether the present members have the latest exemption of every range, although one may be restored.
func (q Quorum) HasEveryExemption(isPresent Presence) bool {
	return q.ListAbsentQuorum(RuleServing, isPresent, MarginOneRestored) == nil
}

// ExchangeExemptions answers request, which must not be modified afterward, from memory. It reports whether that has changed the table.
func (t *Table) ExchangeExemptions(request *pb.ExemptionRequest) (response *pb.ExemptionResponse, hasChanged bool) {
	response = &pb.ExemptionResponse{Stamp: t.MakeStamp()}
	for _, exemption := range request.Exemptions {
		hasChanged = t.mergeExemption(exemption) || hasChanged
		if stored := t.exemptions[exemption.RangeId]; stored != nil {
			response.Exemptions = append(response.Exemptions, stored)
		}
	}
	return response, hasChanged
}

// MergeExemptions returns the higher of two records of one range, with the higher jump term. Either may be nil, and neither is
// modified. The result is stored itself if added changes nothing.
func MergeExemptions(stored, added *pb.Exemption) *pb.Exemption {
	merged, jumpTerm := stored, max(stored.GetJumpTerm(), added.GetJumpTerm())
	if CompareExemptions(added, stored) > 0 || stored == nil && jumpTerm != 0 {
		merged = added
	}
	if merged.GetJumpTerm() < jumpTerm {
		merged = merged.CloneVT()
		merged.JumpTerm = jumpTerm
	}
	return merged
}

func (t *Table) mergeExemption(added *pb.Exemption) (hasChanged bool) {
	if t.exemptions == nil {
		t.exemptions = map[uint64]*pb.Exemption{}
	}
	stored := t.exemptions[added.RangeId]
	merged := MergeExemptions(stored, added)
	if merged != stored {
		t.exemptions[added.RangeId] = merged
	}
	return merged != stored
}
