// Package failuredomain has the arithmetic with which the planners spread volume members and range
// replicas over failure domains.
//
// A volume or range tolerates the loss of some number of its nodes, which is its domain limit. It is
// exposed if one domain holds more than that. It is misplaced if it is exposed although the nodes
// allow a placement that is not.
package failuredomain

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/pb"
)

// MinProtectedCount is the number of declared domains from which no setting or decommission may
// give up the survival of a domain's loss. With fewer, no majority can survive it.
const MinProtectedCount = 3

// GetName returns the failure domain of a node. A node that declares none is its own domain.
func GetName(report *pb.NodeReport) string {
	return cmp.Or(report.GetFailureDomain(), report.GetAddress())
}

// Counts holds a number of nodes by domain name.
type Counts map[string]int

// CountPlaceable returns how many of memberCount members fit on distinct nodes with at most domainLimit in one domain.
func (c Counts) CountPlaceable(memberCount, domainLimit int) (placeableCount int) {
	for _, nodeCount := range c {
		if placeableCount += min(nodeCount, domainLimit); placeableCount >= memberCount {
			return memberCount
		}
	}
	return placeableCount
}

// CanPlace reports whether memberCount members fit on distinct nodes with at most domainLimit in one domain.
func (c Counts) CanPlace(memberCount, domainLimit int) bool {
	return c.CountPlaceable(memberCount, domainLimit) == memberCount
}
