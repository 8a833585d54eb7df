package rangeplanner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	maxRunningChanges = 512
	// A snapshot weighs 1, plus 1 per weightUnit bytes, up to maxWeight. These limits apply to what
	// one store sends and, separately, to what it receives.
	weightUnit         = 16 << 20
	maxWeight          = 4
	repairWeightLimit  = 16
	balanceWeightLimit = 4
	// maxTransfersPerStore limits the leadership transfers from and to one store.
	maxTransfersPerStore = 16
	// stableDuration is how long a store must have sent heartbeats before it takes part in balancing.
	stableDuration = 2 * time.Second
)

// store is a registered store, with the assignment that it has once all planned changes have finished.
type store struct {
	node *pb.NodeStatus
	// domain is equal for the stores of one failure domain.
	domain                      int
	isStable, isFilling, isFull bool
	// hasFailed is set after a move to the store has failed, and while a leader reports it as failed.
	hasFailed bool
	// isThrottled means that the store's hypervisor withholds much more processor time than those of the others.
	isThrottled bool
	// acceptsLeadership means eligible, not slow, not full, and not suspended after refused transfers.
	acceptsLeadership                         bool
	replicas, leaders                         assignment
	sentWeight, receivedWeight, transferCount int
	// incomingSize is the size of the added replicas that the node's disk report may not include yet.
	incomingSize int64
}

// hasSpaceFor reports whether the store's disk is not critical after it has received a replica of placed.
func (s *store) hasSpaceFor(placed *placement) bool {
	return !slices.ContainsFunc(s.node.Report.Disks, func(disk *pb.DiskReport) bool {
		availableBytes := disk.AvailableBytes - s.incomingSize - placed.report.Size
		return object.IsMetadataDiskCritical(&pb.DiskReport{CapacityBytes: disk.CapacityBytes, AvailableBytes: availableBytes})
	})
}

// assignment is the replicas or the leaderships of a store.
type assignment struct {
	count int
	load  float64
	// movable lists the ranges that could be balanced away at the start of the pass.
	movable []*placement
}

func (a *assignment) addRange(placed *placement, sign int) {
	a.count += sign
	a.load += float64(sign) * placed.load
}

// placement is a range, with the stores that it has once its change, if any, has finished.
type placement struct {
	*history
	report *pb.RangeReport
	// voters leaves out unregistered stores. leader may be nil.
	voters []*store
	leader *store
}

// pass is the state of one call of PlanChanges.
type pass struct {
	*Planner
	topology   *Topology
	now        time.Duration
	stores     []*store
	byStoreID  map[uint64]*store
	placements []placement
	// domainCount is the number of failure domains with an eligible store.
	domainCount int
	changes     []*Change
}

func newPass(planner *Planner, topology *Topology, now time.Duration) *pass {
	p := &pass{Planner: planner, topology: topology, now: now, byStoreID: make(map[uint64]*store, len(topology.nodes))}
	p.loadStores()
	p.placements = make([]placement, len(topology.Ranges))
	for index, report := range topology.Ranges {
		placed := &p.placements[index]
		placed.report, placed.history = report, p.observeRange(report, now)
		p.assignStores(placed)
		for _, storeID := range report.FailedStoreIds {
			if failed := p.byStoreID[storeID]; failed != nil && placed.leader != nil && isResponsive(placed.leader.node) {
				failed.hasFailed = true
			}
		}
		if placed.change != nil && placed.change.isRunning {
			p.reserveCapacity(placed.change)
		}
	}
	return p
}

func (p *pass) loadStores() {
	domains, eligibleDomains := make(map[string]int), make(map[int]bool)
	responsiveSince := make(map[uint64]time.Duration, len(p.topology.nodes))
	throttledPercent := slownode.GetThrottledPercent(p.topology.nodes)
	for index, node := range p.topology.nodes {
		report := node.Report
		loaded := &store{node: node, domain: index + 1, isFull: slices.ContainsFunc(report.Disks, object.IsMetadataDiskFull)}
		loaded.acceptsLeadership = isEligible(node) && !isSlow(node) && !loaded.isFull && !p.refusals[report.StoreId].isSuspended(p.now)
		loaded.isFilling = slices.ContainsFunc(report.Disks, object.IsMetadataDiskFilling)
		loaded.isThrottled = report.GetLatency().GetStolenPercent() >= throttledPercent
		loaded.hasFailed = p.now < p.targetFailures[report.BootId].retryAt
		if report.FailureDomain != "" {
			loaded.domain = cmp.Or(domains[report.FailureDomain], loaded.domain)
			domains[report.FailureDomain] = loaded.domain
		}
		if isResponsive(node) {
			since, isKnown := p.responsiveSince[report.BootId]
			if !isKnown {
				since = p.now
			}
			responsiveSince[report.BootId] = since
			loaded.isStable = isEligible(node) && !isSlow(node) && p.now-since >= stableDuration && node.SilenceUs < reportDelay.Microseconds()
		}
		if isEligible(node) {
			eligibleDomains[loaded.domain] = true
		}
		p.stores, p.byStoreID[report.StoreId] = append(p.stores, loaded), loaded
	}
	p.responsiveSince, p.domainCount = responsiveSince, len(eligibleDomains)
}

// assignStores sets the voters and leader of placed, and adds the range to their assignments.
func (p *pass) assignStores(placed *placement) {
	replicas, leaderStoreID := placed.report.Location.Range.Replicas, placed.report.Location.LeaderStoreId
	if placed.change != nil {
		request := placed.change.Request
		leaderStoreID = cmp.Or(request.TransferToStoreId, leaderStoreID)
		if request.Voters != nil {
			replicas = request.Voters
		}
		for _, storeID := range placed.change.addedStoreIDs {
			if added := p.byStoreID[storeID]; added != nil {
				added.incomingSize += placed.report.Size
			}
		}
	}
	placed.voters = make([]*store, 0, len(replicas))
	for _, replica := range replicas {
		if voter := p.byStoreID[replica.StoreId]; voter != nil && IsVoter(replica) {
			placed.voters = append(placed.voters, voter)
		}
	}
	placed.leader = p.byStoreID[leaderStoreID]
	placed.addToStores(1)
}

func (placed *placement) addToStores(sign int) {
	for _, voter := range placed.voters {
		voter.replicas.addRange(placed, sign)
	}
	if placed.leader != nil {
		placed.leader.leaders.addRange(placed, sign)
	}
}

// reserveCapacity charges a running change to its stores, and abandons it if one of them is silent.
func (p *pass) reserveCapacity(change *Change) {
	isStalled := false
	getStore := func(storeID uint64) *store {
		found := cmp.Or(p.byStoreID[storeID], &store{})
		isStalled = isStalled || !isResponsive(found.node)
		return found
	}
	leader := getStore(change.leaderStoreID)
	if targetID := change.Request.TransferToStoreId; targetID != 0 {
		leader.transferCount++
		getStore(targetID).transferCount++
	}
	for _, storeID := range change.addedStoreIDs {
		leader.sentWeight += change.weight
		getStore(storeID).receivedWeight += change.weight
	}
	if isStalled && !change.isAbandoned {
		change.isAbandoned = true
		close(change.Abandoned)
	}
}

// canStartChange reports whether the range is idle and has a leader to send a change to.
func (p *pass) canStartChange(placed *placement) bool {
	return placed.change == nil && p.now >= placed.idleAt && p.runningCount < maxRunningChanges &&
		placed.leader != nil && isResponsive(placed.leader.node)
}

func (placed *placement) getWeight() int { return int(min(maxWeight, 1+placed.report.Size/weightUnit)) }

func (placed *placement) isSystemRange() bool {
	return keys.RangeKey(placed.report.Location.Range.StartKey).GetSpace() == keys.SpaceSystem
}

func (s *store) getDescriptor() *pb.ReplicaDescriptor {
	return &pb.ReplicaDescriptor{StoreId: s.node.Report.StoreId, Address: s.node.Report.Address}
}

func (p *pass) startTransfer(placed *placement, target *store, reason string) {
	p.startChange(placed, &Change{
		Request: &pb.ChangeRangeRequest{TransferToStoreId: target.node.Report.StoreId}, Reason: reason, Timeout: transferTimeout,
		Description: fmt.Sprintf("leader %s -> %s", placed.leader.node.Report.Name, target.node.Report.Name),
	})
}

func (p *pass) startMove(placed *placement, voters []*pb.ReplicaDescriptor, reason string) {
	change := &Change{
		Request: &pb.ChangeRangeRequest{}, Reason: reason, weight: placed.getWeight(),
		Timeout: minMoveTimeout + time.Duration(placed.report.Size/minMoveRate)*time.Second,
	}
	var removedNames, addedNames []string
	replicas := placed.report.Location.Range.Replicas
	for _, replica := range replicas {
		if findReplica(voters, replica.StoreId) == nil {
			removedNames = append(removedNames, p.topology.getName(replica))
		}
	}
	for _, voter := range voters {
		change.Request.Voters = append(change.Request.Voters, &pb.ReplicaDescriptor{StoreId: voter.StoreId, Address: voter.Address})
		if existing := findReplica(replicas, voter.StoreId); existing == nil || !IsVoter(existing) {
			change.addedStoreIDs, addedNames = append(change.addedStoreIDs, voter.StoreId), append(addedNames, p.topology.getName(voter))
			change.addedBootIDs = append(change.addedBootIDs, p.topology.byStoreID[voter.StoreId].GetReport().GetBootId())
		}
	}
	change.Description = fmt.Sprintf("replicas %v -> %v", removedNames, addedNames)
	p.startChange(placed, change)
}

func (p *pass) startReplacement(placed *placement, source, target *store, reason string) {
	voters := slices.DeleteFunc(slices.Clone(placed.report.Location.Range.Replicas), func(replica *pb.ReplicaDescriptor) bool {
		return replica.StoreId == source.node.Report.StoreId
	})
	p.startMove(placed, append(voters, target.getDescriptor()), reason)
}

func (p *pass) startChange(placed *placement, change *Change) {
	descriptor, leader := placed.report.Location.Range, placed.leader.node.Report
	change.Request.RangeId, change.Request.Generation = descriptor.RangeId, descriptor.Generation
	change.LeaderAddress, change.leaderStoreID = leader.Address, leader.StoreId
	change.Abandoned, change.isRunning, change.startedAt = make(chan struct{}), true, p.now
	placed.addToStores(-1)
	placed.change = change
	p.assignStores(placed)
	p.reserveCapacity(change)
	p.runningCount++
	p.changes = append(p.changes, change)
}

// countInDomain returns how many of voters, without excluded, are in a failure domain.
func countInDomain(voters []*store, domain int, excluded *store) (count int) {
	for _, voter := range voters {
		if voter.domain == domain && voter != excluded {
			count++
		}
	}
	return count
}
