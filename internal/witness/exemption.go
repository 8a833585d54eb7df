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
	return !slices.ContainsFunc(request.Exemptions, func(exemption *pb.Exemption) bool { return exemption.Term != 0 })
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

func (t *Table) mergeExemption(added *pb.Exemption) (isHigher bool) {
	if t.exemptions == nil {
		t.exemptions = map[uint64]*pb.Exemption{}
	}
	if isHigher = CompareExemptions(added, t.exemptions[added.RangeId]) > 0; isHigher {
		t.exemptions[added.RangeId] = added
	}
	return isHigher
}
