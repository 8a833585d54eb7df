package rangeplanner

import (
	"fmt"
	"math"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// minRangesPerNode is for clusters of largeClusterSize nodes or more. Smaller ones have as many from their bootstrap.
const minRangesPerNode = 2

// splitWideRange halves a range that has too large a share of the bucket IDs, and reports whether it started that. The IDs
// are random, so the first load of a cluster then reaches all its nodes without waiting for splits and moves.
func (p *pass) splitWideRange(placed *placement) bool {
	if p.topology.memberCount < largeClusterSize {
		return false
	}
	descriptor := placed.report.Location.Range
	firstID, _, _ := keys.RangeKey(descriptor.StartKey).ParseObjectKey()
	endID, _, hasEndID := keys.RangeKey(descriptor.EndKey).ParseObjectKey()
	isObjectRange := keys.RangeKey(descriptor.StartKey).GetSpace() == keys.SpaceObject
	if !hasEndID && keys.RangeKey(descriptor.EndKey).GetSpace() > keys.SpaceObject {
		endID = math.MaxUint64
	}
	if !isObjectRange || endID <= firstID || endID-firstID <= math.MaxUint64/uint64(minRangesPerNode*p.topology.memberCount) {
		return false
	}
	splitKey := keys.MakeObjectKey(firstID+(endID-firstID)/2, "")
	p.startChange(placed, &Change{
		Request: &pb.ChangeRangeRequest{SplitKey: splitKey}, Reason: "range count", Timeout: minMoveTimeout,
		Description: fmt.Sprintf("split at %v", splitKey),
	})
	return true
}
