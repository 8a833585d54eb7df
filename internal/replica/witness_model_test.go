package replica

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// Of modelWitnessCount storage nodes, listedWitnessCount belong to the cluster at any time.
	modelWitnessCount, listedWitnessCount = 10, 5
	// unreliableWitness may be erased or restored.
	unreliableWitness = "witness-4"
)

// witnessTier models the storage nodes, with the tables that they run.
type witnessTier struct {
	// witnessRandom is separate, so that scripts do not depend on how often the witnesses are asked.
	witnessRandom   *rand.Rand
	witnesses       map[string]*simulatedWitness
	listedWitnesses []string
	// failureDomains has those of the witnesses, by address.
	failureDomains map[string]string
	// set is the one that the system range has committed. It stays nil with isVersion4.
	set        *pb.WitnessSet
	isVersion4 bool
	// keepsFirstEpoch is defectNoExemptionEpoch.
	keepsFirstEpoch bool
	// isNumberingEnabled is unset until a storage node has joined. With isControllerUp, recovering stores learn listedWitnesses too.
	isNumberingEnabled, isControllerUp bool
	// areMarksLost drops the marks that leaders publish, and areAnswersLost some answers to boot rounds.
	areMarksLost, areAnswersLost bool
	// areSetsLost drops the witness sets that stores send each other.
	areSetsLost bool
	// isRolledBack is set while restored disks continue another history, which may reuse terms and indexes.
	isRolledBack bool
	// isLastEraIntact is set if the last resumption needed no quarantine.
	isLastEraIntact bool
}

type simulatedWitness struct {
	witness.Table
	isDown bool
	// storageNodes is the list in its last contacts.
	storageNodes []*pb.NamedAddress
}

func (w *simulatedWitness) cloneWitness() *simulatedWitness {
	clone := &simulatedWitness{storageNodes: w.storageNodes}
	clone.ID = w.ID
	clone.MergeState(w.GetState())
	return clone
}

func getWitnessAddress(index int) string { return fmt.Sprint("witness-", index) }

// makeSharedDomain returns witnessTier.failureDomains with the first domainSize witnesses in one domain.
func makeSharedDomain(domainSize int) map[string]string {
	domains := map[string]string{}
	for index := range domainSize {
		domains[getWitnessAddress(index)] = "rack-1"
	}
	return domains
}

func newWitnessTier(seed uint64) witnessTier {
	tier := witnessTier{witnessRandom: rand.New(rand.NewPCG(seed, 1)), witnesses: map[string]*simulatedWitness{}}
	for index := range modelWitnessCount {
		if tier.witnesses[getWitnessAddress(index)] = (&simulatedWitness{Table: witness.Table{ID: uint64(index + 1)}}); index < listedWitnessCount {
			tier.listedWitnesses = append(tier.listedWitnesses, getWitnessAddress(index))
		}
	}
	return tier
}

func (t *witnessTier) reconnectWitnesses() {
	for _, w := range t.witnesses {
		w.isDown = false
	}
	t.areAnswersLost = false
}

// chooseWitnesses returns a random majority, or all that answer if those are fewer.
func (t *witnessTier) chooseWitnesses() (chosen []*simulatedWitness, isMajority bool) {
	quorum, addresses, answers := witness.NewAddressQuorum(t.listedWitnesses), t.listedWitnesses, witness.Answers{}
	if t.set != nil {
		quorum = witness.NewQuorum(t.set)
		addresses = quorum.ListAllAddresses()
	}
	for _, index := range t.witnessRandom.Perm(len(addresses)) {
		if w := t.witnesses[addresses[index]]; !w.isDown && !quorum.IsMet(witness.RuleMajority, answers.HasMember) {
			chosen, answers[addresses[index]] = append(chosen, w), w.ID
		}
	}
	return chosen, quorum.IsMet(witness.RuleMajority, answers.HasMember)
}

// updateSet does the work of the controller: it tries to make listedWitnesses the set.
func (t *witnessTier) updateSet() {
	current := t.set
	var next []*pb.WitnessMember
	for _, address := range t.listedWitnesses {
		next = append(next, &pb.WitnessMember{Address: address, Id: t.witnesses[address].ID, FailureDomain: t.failureDomains[address]})
	}
	next = witness.ClearIndispensableDomains(next)
	if t.isVersion4 || !witness.IsChanging(current) && slices.EqualFunc(next, current.GetMembers(), (*pb.WitnessMember).EqualVT) {
		return
	}
	if current == nil {
		current = &pb.WitnessSet{}
		for _, address := range t.listedWitnesses {
			current.Members = append(current.Members, &pb.WitnessMember{Address: address})
		}
	}
	changer := witness.Changer{Commit: func(set *pb.WitnessSet, _ []*pb.Mark) error {
		if t.keepsFirstEpoch {
			set.ExemptionEpoch = cmp.Or(t.set.GetExemptionEpoch(), set.ExemptionEpoch)
		}
		t.set = set
		return nil
	}}
	changer.Exchange = func(quorum witness.Quorum, request *pb.WitnessExchange) map[string]*pb.WitnessState {
		responses := map[string]*pb.WitnessState{}
		for _, address := range quorum.ListAllAddresses() {
			if w := t.witnesses[address]; !w.isDown {
				if response := w.ExchangeState(request); !t.areAnswersLost || t.witnessRandom.IntN(3) > 0 {
					responses[address] = response
				}
			}
		}
		return responses
	}
	_ = changer.ChangeSet(current, next) // The next call continues.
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
		if history.MayResume(WitnessAnswers{HasMajority: isMajority, Conflicts: conflicts}) && history.IsResumable() {
			n.ResumeRange(&history, nil, nil)
			hasWorked, s.isLastEraIntact = true, history.IsIntact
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
	m.reconnectWitnesses()
	for _, index := range m.random.Perm(len(m.listedWitnesses))[:downCount] {
		m.witnesses[m.listedWitnesses[index]].isDown = true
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
	m.isRolledBack, m.areMarksLost, m.isControllerUp = true, true, false
	for _, index := range restored {
		m.changeHost(m.nodes[index])
	}
	m.restartNodes(images, restored...)
	for round := range 4 {
		for _, index := range restored {
			if round == 1 && m.random.IntN(4) > 0 {
				m.nodes[index].confirmDisk()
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
	isBehindFloor := n.boot.GetBlockReason() == pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK
	return isBehindFloor || slices.ContainsFunc(n.ListReplicas(), func(report *pb.RangeReport) bool {
		return report.Suspension == pb.Suspension_SUSPENSION_ROLLED_BACK
	})
}

func TestModelCheckFailsWithoutWitnessComparison(t *testing.T) {
	requireModelViolation(t, defectNoWitnessComparison)
}
