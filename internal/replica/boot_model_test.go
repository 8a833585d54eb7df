package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/evidence"
	"github.com/rangestore/rangestore/internal/witness"
)

// simulatedHost is the memory of a host, by store ID.
type simulatedHost map[uint64]*evidence.Page

func (n *simulatedNode) openMarkPage(storeID uint64) (*evidence.Page, error) {
	if n.host[storeID] == nil {
		n.host[storeID] = evidence.NewHeapPage()
	}
	page := n.host[storeID]
	if mark := page.ReadMark(); n.simulation.defect == defectNoSequence {
		page.WriteMark(evidence.Mark{BootID: mark.BootID, Number: mark.Number})
	}
	return page, nil
}

// applyOpenDefect runs before the replicas of a new boot do any work.
func (n *simulatedNode) applyOpenDefect() {
	if n.simulation.defect != defectEvidenceEndsRecovery {
		return
	}
	for _, entry := range n.registry.listRoutes() {
		r := entry.replica
		n.boot.recovered[r.rangeID] = &pb.RecoveredRecord{ReplicaId: r.replicaID, BootId: n.boot.tracker.Previous.GetBootId()}
	}
}

func (n *simulatedNode) confirmDisk() {
	if n.simulation.defect == defectConfirmedStaleDisk {
		n.boot.tracker = evidence.NewTracker(evidence.Start{StoreID: n.storeID, BootID: n.bootID, IsFormatted: true})
	}
	n.boot.ApplyRequest(&pb.StoreRequest{ConfirmDisk: true})
}

// stopCleanly returns the disk after a clean shutdown. The caller restarts the node.
func (n *simulatedNode) stopCleanly() *crashfs.FS {
	requireNoError(n.Close())
	return n.takeImage()
}

// enableNumbering acts as if the storage nodes had joined.
func (s *simulation) enableNumbering() {
	s.isNumberingEnabled = true
	s.runTicks(1, s.listAll()...)
}

// runBootRounds does the work of package continuity, and reports whether any witness answered.
func (n *simulatedNode) runBootRounds() (hasWorked bool) {
	s := n.simulation
	// The list comes from the controller, which a store that has just started may not reach.
	hasController := n.boot.getVerdict().MayVote && n.isRecovered() || s.isControllerUp
	if s.isNumberingEnabled && hasController {
		s.updateSet()
		n.boot.AdoptWitnessSet(s.set)
	}
	if s.isNumberingEnabled && hasController && !slices.Equal(n.listedWitnesses, s.listedWitnesses) {
		n.listedWitnesses = s.listedWitnesses
		n.boot.SetWitnesses(n.listedWitnesses)
		s.publishStorageNodes()
	}
	verdict := n.boot.getVerdict()
	round, err := n.boot.PlanRound()
	if requireNoError(err); round == nil {
		return verdict != n.boot.getVerdict()
	}
	answers := map[string]*pb.BootResponse{}
	for _, address := range round.Addresses {
		if w := s.witnesses[address]; !w.isDown {
			if response := n.askWitness(w, round.Request); !s.areAnswersLost || s.witnessRandom.IntN(3) > 0 {
				answers[address] = response
			}
		}
	}
	if s.defect == defectOneConfirmation && round.IsReadOnly && len(answers) > 0 {
		first := answers[slices.Min(slices.Collect(maps.Keys(answers)))]
		for _, address := range round.Addresses {
			if answers[address] == nil {
				answers[address] = first.CloneVT()
				answers[address].Stamp.WitnessId = s.witnesses[address].ID
			}
		}
	}
	return n.boot.FinishRound(round, answers) && !s.areAnswersLost || verdict != n.boot.getVerdict()
}

// publishStorageNodes gives the witnesses that run the contacts of a controller.
func (s *simulation) publishStorageNodes() {
	var nodes []*pb.NamedAddress
	for _, address := range s.listedWitnesses {
		nodes = append(nodes, &pb.NamedAddress{Address: address})
	}
	for _, w := range s.witnesses {
		if !w.isDown {
			w.storageNodes = nodes
		}
	}
}

func (n *simulatedNode) isRecovered() bool {
	return !slices.ContainsFunc(n.registry.listRoutes(), func(entry route) bool { return entry.replica.isRecovering() })
}

func (n *simulatedNode) askWitness(w *simulatedWitness, request *pb.BootRequest) *pb.BootResponse {
	response, _ := w.RegisterBoot(request.CloneVT())
	response = response.CloneVT()
	response.RemovedAddresses = witness.ListRemovedAddresses(response.Entry, w.storageNodes)
	switch previous := n.boot.tracker.Previous; n.simulation.defect {
	case defectNoBootNumbers:
		if request.IsReadOnly && previous != nil {
			response.Entry = &pb.BootEntry{Number: response.Entry.GetNumber(), BootId: previous.BootId, WitnessAddresses: previous.WitnessAddresses}
		}
	case defectNoFloors, defectNoWitnessComparison:
		response.Marks = nil
	case defectNoWitnessRestarts:
		response.ObservedBootIds = []uint64{previous.GetBootId()}
	case defectNoWitnessPointer:
		response.Stamp.Set = nil
		if response.Entry != nil && previous != nil {
			response.Entry.WitnessAddresses = previous.WitnessAddresses
		}
	}
	return response
}

// changeHost erases the memory of the node's host or moves the node to its other host, before a restart.
func (m *modelRun) changeHost(node *simulatedNode) {
	switch m.random.IntN(6) {
	case 0:
		node.host = simulatedHost{}
	case 1:
		node.host, node.otherHost = node.otherHost, node.host
	}
}

// restartCleanly also keeps the stopped disk of a victim as an image.
func (m *modelRun) restartCleanly(*simulatedNode, keys.RangeKey) {
	index := m.random.IntN(len(m.nodes))
	if m.random.IntN(2) == 0 {
		index = m.victims[m.random.IntN(len(m.victims))]
	}
	image := m.nodes[index].stopCleanly()
	if slices.Contains(m.victims, index) {
		m.images[index] = append(m.images[index], image)
	}
	m.changeHost(m.nodes[index])
	m.nodes[index].restartFrom(image)
}

// writeAndRestoreStoppedDisks is writeAndRestore with images that have a shutdown marker, on hosts without a mark. Only the boot
// numbers show that they are stale.
func (m *modelRun) writeAndRestoreStoppedDisks(key keys.RangeKey) {
	images := map[int]*crashfs.FS{}
	for _, index := range m.victims {
		images[index] = m.nodes[index].stopCleanly()
		m.nodes[index].restartFrom(images[index])
	}
	m.runTicks(2*silenceTicks, m.listAll()...)
	leader := m.findLeader(key)
	if leader == nil {
		return
	}
	m.writeKey(leader, key)
	m.deliverAll(append([]int{leader.index}, m.victims...)...)
	m.inFlight = nil
	for _, index := range m.victims {
		m.nodes[index].host = simulatedHost{}
		m.nodes[index].restartFrom(images[index])
	}
	m.connected = m.chooseGroup(m.victims[0])
	m.runTicks(m.random.IntN(4*silenceTicks), m.connected...)
}

// changeWitnesses starts the numbering, or ends cluster version 4, or replaces one listed witness, or erases or restores the one that is unreliable.
func (m *modelRun) changeWitnesses(*simulatedNode, keys.RangeKey) {
	m.areAnswersLost, m.isControllerUp = m.random.IntN(3) == 0, m.random.IntN(3) == 0
	switch choice := m.random.IntN(4); {
	case !m.isNumberingEnabled:
		if m.mayEnableNumbering {
			m.reconnectWitnesses()
			m.enableNumbering()
		}
	case choice == 0:
		if added := getWitnessAddress(m.random.IntN(len(m.witnesses))); !slices.Contains(m.listedWitnesses, added) {
			m.listedWitnesses = append(slices.Clone(m.listedWitnesses[1:]), added)
			m.coverage.witnessChanges.Add(1)
		}
	case choice == 3 && m.witnessRandom.IntN(2) == 0:
		m.isVersion4 = false
	case choice == 1:
		m.witnessImages = append(m.witnessImages, m.witnesses[unreliableWitness].cloneWitness())
	case choice == 2:
		m.witnesses[unreliableWitness] = m.witnessImages[m.random.IntN(len(m.witnessImages))].cloneWitness()
		for _, node := range m.nodes {
			node.listedWitnesses = nil
		}
	}
}

// boot_test.go has scripts for the rules whose removal few schedules expose.
func TestModelCheckFailsWithoutBootNumbers(t *testing.T) {
	requireModelViolation(t, defectNoBootNumbers)
}

func TestModelCheckFailsWithoutSequence(t *testing.T) { requireModelViolation(t, defectNoSequence) }
