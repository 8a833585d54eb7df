package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const modelWitnessCount = 5

// witnessTier models the storage nodes, with the tables that they run.
type witnessTier struct {
	// witnessRandom is separate, so that scripts do not depend on how often the witnesses are asked.
	witnessRandom *rand.Rand
	witnesses     []*simulatedWitness
	// areMarksLost drops the marks that leaders publish.
	areMarksLost bool
	// isRolledBack is set while restored disks continue another history, which may reuse terms and indexes.
	isRolledBack bool
}

type simulatedWitness struct {
	witness.Table
	isDown bool
}

func newWitnessTier(seed uint64) witnessTier {
	tier := witnessTier{witnessRandom: rand.New(rand.NewPCG(seed, 1))}
	for range modelWitnessCount {
		tier.witnesses = append(tier.witnesses, &simulatedWitness{})
	}
	return tier
}

func (t *witnessTier) reconnectWitnesses() {
	for _, w := range t.witnesses {
		w.isDown = false
	}
}

// chooseWitnesses returns a random majority, or all that answer if those are fewer.
func (t *witnessTier) chooseWitnesses() (chosen []*simulatedWitness, isMajority bool) {
	for _, index := range t.witnessRandom.Perm(len(t.witnesses)) {
		if w := t.witnesses[index]; !w.isDown && len(chosen) <= len(t.witnesses)/2 {
			chosen = append(chosen, w)
		}
	}
	return chosen, len(chosen) > len(t.witnesses)/2
}

// consultWitnesses does the work of package continuity, and reports whether there was any.
func (n *simulatedNode) consultWitnesses() bool {
	s := n.simulation
	if !n.hasHistoryChanged {
		return false
	}
	n.hasHistoryChanged = false
	hasWorked := false
	for _, history := range n.ListHistories() {
		isServing := history.Suspension == pb.Suspension_SUSPENSION_NONE
		conflicts, isMajority := s.submitClaim(&history, !isServing || s.areMarksLost)
		for _, mark := range conflicts {
			n.ReportConflict(mark)
			hasWorked = true
		}
		if history.Suspension == pb.Suspension_SUSPENSION_ROLLED_BACK && !s.isRolledBack {
			panic(violation(fmt.Sprintf("range %x is suspended without a rollback", history.Range.RangeId)))
		}
		if history.Suspension == pb.Suspension_SUSPENSION_AWAITING_WITNESSES && isMajority && len(conflicts) == 0 {
			n.ResumeRange(&history, nil, nil)
			hasWorked = true
		}
	}
	return hasWorked
}

func (s *simulation) submitClaim(history *RangeHistory, isReadOnly bool) (conflicts []*pb.Mark, isMajority bool) {
	chosen, isMajority := s.chooseWitnesses()
	for _, w := range chosen {
		found, _ := w.SubmitClaims(&pb.WitnessRequest{Claims: []*pb.Claim{history.MakeClaim()}, IsReadOnly: isReadOnly})
		if s.defect != defectNoWitnessComparison {
			conflicts = append(conflicts, found...)
		}
	}
	return conflicts, isMajority
}

// disconnectWitnesses selects the witnesses that do not answer, at times a majority.
func (m *modelRun) disconnectWitnesses(*simulatedNode, keys.RangeKey) {
	downCount := []int{0, 0, 1, 2, 3}[m.random.IntN(5)]
	for rank, index := range m.random.Perm(len(m.witnesses)) {
		m.witnesses[index].isDown = rank < downCount
	}
}

func (m *modelRun) takeTierImage() {
	m.tierImages = append(m.tierImages, m.simulation.takeImages(m.listAll()...))
}

// rollBackMajority restores all nodes, or most while the others are down. No read may then lack a witnessed write,
// even if the operator confirms the disks. Afterward the newer disks must serve again.
func (m *modelRun) rollBackMajority() {
	restored := m.random.Perm(len(m.nodes))[:len(m.nodes)-m.random.IntN(m.voterCount/2+1)]
	images := maps.Clone(m.tierImages[m.random.IntN(len(m.tierImages))])
	for _, index := range restored[:m.random.IntN(3)] {
		images[index] = m.tierImages[m.random.IntN(len(m.tierImages))][index]
	}
	newer := m.simulation.takeImages(restored...)
	m.isRolledBack, m.areMarksLost = true, true
	m.restartNodes(images, restored...)
	for round := range 4 {
		for _, index := range restored {
			if round == 1 && m.random.IntN(4) > 0 {
				m.nodes[index].ConfirmDisk()
			} else if round == 2 && m.random.IntN(3) == 0 {
				m.nodes[index].restartStore()
			}
		}
		m.runTicks(2*silenceTicks, restored...)
		for _, key := range m.keys {
			for _, index := range restored {
				m.nodes[index].startRead(key)
			}
		}
		m.deliverAll(restored...)
	}
	if slices.ContainsFunc(restored, func(index int) bool { return m.nodes[index].isRefusingAfterRollback() }) {
		m.coverage.refusedRollbacks.Add(1)
	}
	m.restartNodes(newer, restored...)
	m.isRolledBack, m.areMarksLost = false, false
	m.checkLiveness(m.keys...)
}

func (n *simulatedNode) isRefusingAfterRollback() bool {
	return slices.ContainsFunc(n.ListReplicas(), func(report *pb.RangeReport) bool {
		return report.Suspension == pb.Suspension_SUSPENSION_ROLLED_BACK
	})
}

func TestModelCheckFailsWithoutWitnessComparison(t *testing.T) {
	requireModelViolation(t, defectNoWitnessComparison)
}
