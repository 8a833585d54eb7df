package volumeplanner

import (
	"fmt"

	"github.com/rangestore/rangestore/internal/controller/failuredomain"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// redundancy describes new volumes.
type redundancy struct {
	copyCount int
	// dataCount is below 2 while large chunks are stored as copies.
	dataCount, parityCount int
}

// computeRedundancy applies the configured code to the nodes. Where they cannot hold it, or not so that
// it survives the loss of a domain, it drops data shards and never parity shards: that costs space only.
// Small chunks survive as many failures as large ones, and no failure lowers their slot count.
func (s *state) computeRedundancy() redundancy {
	nodeCount := 0
	for _, n := range s.nodeList {
		if n.isInService() {
			nodeCount++
		}
	}
	if s.keepsBaseCopies {
		nodeCount = min(nodeCount, minCodedNodeCount-1)
	}
	code := s.settings.GetErasureCode()
	parityCount := max(int(code.GetParityCount()), systemstate.MinParityCount)
	if nodeCount < minCodedNodeCount {
		if isDefaultCode(code) || int(code.GetDataCount())+parityCount > nodeCount {
			return redundancy{copyCount: baseCopyCount}
		}
		// The copies survive as many disk losses as the code that the operator has chosen.
		return redundancy{copyCount: parityCount + 1}
	}
	shardCount := min(int(code.GetDataCount())+parityCount, systemstate.MaxShardCount)
	if shardCount > nodeCount {
		shardCount = nodeCount - 1 // One node is left for repair.
	}
	// A node that has not reported yet counts, so that a controller failover retires no volume.
	counts := countByDomain(s.nodeList, func(n *node) bool {
		return n.isEligible && n.state == pb.NodeState_NODE_STATE_ACTIVE && n.condition != conditionOffline
	})
	shardCount = counts.CountPlaceable(shardCount, shardCount)
	// With fewer domains too, a volume must not open misplaced.
	if s.areDomainsProtected() || s.eligibleCounts.CanPlace(shardCount, parityCount) {
		shardCount = counts.CountPlaceable(shardCount, parityCount)
	}
	return redundancy{copyCount: min(parityCount+1, nodeCount), dataCount: shardCount - parityCount, parityCount: parityCount}
}

func isDefaultCode(code *pb.RedundancyCode) bool {
	return code.EqualVT(systemstate.GetDefaultSettings().ErasureCode)
}

func (r redundancy) matchesCode(code *pb.RedundancyCode) bool {
	return int(code.GetDataCount()) == r.dataCount && int(code.GetParityCount()) == r.parityCount
}

// checkCode returns why the nodes in counts must not use code, or nil.
func (s *state) checkCode(code *pb.RedundancyCode, counts failuredomain.Counts) error {
	if err := systemstate.ValidateParityCount(code); err != nil {
		return err
	}
	dataCount, parityCount := int(code.GetDataCount()), int(code.GetParityCount())
	shardCount := dataCount + parityCount
	if nodeCount := counts.CountPlaceable(shardCount, shardCount); nodeCount < shardCount {
		return object.NewError(object.InvalidArgument,
			"erasure code %d+%d needs %d live storage nodes with free space, and the cluster has %d",
			dataCount, parityCount, shardCount, nodeCount)
	}
	if s.areDomainsProtected() && !counts.CanPlace(shardCount, parityCount) {
		return object.NewError(object.InvalidArgument,
			"erasure code %d+%d cannot survive the loss of a failure domain: with at most %d shards in each, the nodes hold %d of %d",
			dataCount, parityCount, parityCount, counts.CountPlaceable(shardCount, parityCount), shardCount)
	}
	return nil
}

// CheckErasureCode returns an InvalidArgument error unless the live storage nodes can hold code safely.
func (p *Planner) CheckErasureCode(code *pb.RedundancyCode) (err error) {
	p.observeCluster()
	p.runLocked(func() {
		err = p.checkCode(code, countByDomain(p.nodeList, func(n *node) bool { return n.isEligible && n.condition == conditionOnline }))
	})
	return err
}

// describeCodeProblem returns why the configured code is not in use, or "". The default code on a
// cluster that is too small for any code is no problem.
func (s *state) describeCodeProblem() string {
	code := s.settings.GetErasureCode()
	if code == nil || s.redundancy.parityCount == 0 && isDefaultCode(code) {
		return ""
	}
	err := s.checkCode(code, s.eligibleCounts)
	if err == nil {
		return ""
	}
	substitute := fmt.Sprintf("%d copies", s.redundancy.copyCount)
	if s.isCodingEnabled() {
		substitute = fmt.Sprintf("%d+%d", s.redundancy.dataCount, s.redundancy.parityCount)
	}
	return fmt.Sprintf("%s; new large chunks are stored as %s", object.EncodeError(err).Message, substitute)
}

func (s *state) isCodingEnabled() bool {
	return s.redundancy.dataCount >= 2 && s.space.onlineNodeCount >= minCodedNodeCount && s.now >= s.codeDelayedUntil
}

func (s *state) areDomainsProtected() bool {
	return s.declaredDomainCount >= failuredomain.MinProtectedCount
}

// getRequiredSlotCount returns the number of members that v needs for full redundancy. A replicated volume needs as many as
// a new one, since the cluster may have grown. A coded volume keeps its code.
func (s *state) getRequiredSlotCount(v *volume) int {
	if v.dataCount == 1 && len(v.disks) > 0 {
		return max(len(v.disks), s.redundancy.copyCount)
	}
	return len(v.disks)
}
