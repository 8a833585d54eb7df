package volumeplanner

import (
	"math/rand/v2"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumestate"
)

// state is what the planner knows of the nodes, disks and volumes. It does no I/O, and calls neither the allocator nor the
// scheduler: it leaves the volumes that a change affects in its backlog.
type state struct {
	now      time.Duration
	random   *rand.Rand
	settings *pb.Settings
	version  clusterversion.Version
	// recovery is Options.Recovery.
	recovery *pb.ClusterRecovery

	topology
	domainTotals
	growth
	// redundancy follows from settings and the nodes.
	redundancy redundancy

	// hasNewestVolumes means that the records with the highest IDs are loaded, and isLoaded that all are.
	hasNewestVolumes, isLoaded bool
	volumes                    volumeTable
	nextVolumeID               uint64
	volumeTotals
	scanOutcomes
	// staleMembers is the queue of those of disk.staleMembers that have no running task.
	staleMembers []*staleMember
	// copiedVolumes may hold large chunks. A gateway has last reported one at lastCopyAt, unless that is 0.
	copiedVolumes map[*volume]*reencoding
	lastCopyAt    time.Duration
	// watchedCount counts those with isWatched.
	watchedCount int

	backlog backlog
}

// volumeTotals is updated with each volume, so that a status does not visit all of them. The counts of the flags of a volume
// omit the changes in the backlog.
type volumeTotals struct {
	tombstoneCount int
	// codedCount counts the object volumes with an erasure code.
	codedCount                      int
	degradedCount, unavailableCount int
	// incompleteCount counts the volumes with mayLackChunks, and narrowCount those with lacksCopies.
	incompleteCount, narrowCount int
	// misplacedCount omits the volumes with isDegraded.
	exposedCount, misplacedCount int
	// weakCount is the number of volumes with too few parity shards, which only format 1 has written.
	weakCount        int
	quarantinedBytes int64
	risks            riskTotals
}

func newState(recovery *pb.ClusterRecovery, seed uint64) *state {
	return &state{
		random:        rand.New(rand.NewPCG(seed, 0)),
		recovery:      recovery,
		topology:      topology{nodes: map[string]*node{}, disks: map[uint64]*disk{}},
		volumes:       volumeTable{pagesByNumber: map[uint64]*volumePage{}},
		nextVolumeID:  1,
		copiedVolumes: map[*volume]*reencoding{},
		volumeTotals:  volumeTotals{risks: riskTotals{codeCounts: map[volumeCode]int{}, archiveCodeCounts: map[volumeCode]int{}}},
		scanOutcomes: scanOutcomes{
			failedScans: map[*volume]*failedScan{}, losses: map[*volume]*failedScan{}, acceptedLosses: map[*volume]map[lossKey]referencescan.Loss{},
		},
	}
}

// areComparisonsInvalid reports whether the comparisons that nodes remember may be with other members than the
// recorded ones.
func (s *state) areComparisonsInvalid() bool {
	return s.recovery.GetVolumeEpoch() > s.recovery.GetReconciledVolumeEpoch()
}

// updateHealth sets the flags of v and their totals.
func (s *state) updateHealth(v *volume) volumestate.Assessment {
	assessment := v.assessState()
	setCountedFlag(&v.isDegraded, &s.degradedCount, assessment.IsDegraded)
	setCountedFlag(&v.isUnavailable, &s.unavailableCount, assessment.IsUnavailable)
	setCountedFlag(&v.mayLackChunks, &s.incompleteCount, assessment.MayLackChunks)
	s.risks.updateVolume(v, assessment,
		assessment.IsDegraded && !assessment.IsUnavailable && assessment.Scan == volumestate.ScanRequired && s.losses[v] == nil)
	s.evaluatePlacement(v)
	setCountedFlag(&v.lacksCopies, &s.narrowCount, !v.isDegraded && !v.isMisplaced && len(v.disks) < s.getRequiredSlotCount(v))
	if !assessment.MayLackChunks && !assessment.IsDegraded && s.getScanNeed(v, assessment) == volumestate.ScanNotNeeded {
		s.setFailedScan(v, nil)
		s.limitAcceptedLosses(v, referencescan.Loss{})
	}
	return assessment
}

func setCountedFlag(flag *bool, count *int, value bool) {
	if value && !*flag {
		*count++
	} else if !value && *flag {
		*count--
	}
	*flag = value
}

func (s *state) countNodes(expected condition) (nodeCount int) {
	for _, n := range s.nodeList {
		if n.condition == expected && n.state != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			nodeCount++
		}
	}
	return nodeCount
}

func (s *state) reserveVolumeID(id uint64) {
	if !object.IsArchiveVolume(id) {
		s.nextVolumeID = max(s.nextVolumeID, id+1)
	}
}
