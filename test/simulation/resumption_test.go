package simulation

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

var resumptionCount = flag.Int("resumption-count", 0, "power losses with an absent metadata node per seed of TestResumptionsUnderRandomFaults")

// absenceDuration lets the ranges that may resume without a node do so.
const absenceDuration = 8 * time.Second

// lastingFault is still in effect when the power fails. The function that inject returns runs after that.
type lastingFault struct {
	name   string
	inject func(*simulation) (end func())
}

func listLastingFaults() []lastingFault {
	return []lastingFault{
		{"none", func(*simulation) func() { return func() {} }},
		{"stopped metadata node", func(s *simulation) func() {
			s.stopMachines(selectOne(s.random, s.metadataMachines...))
			return func() {}
		}},
		{"isolated metadata nodes in turn", func(s *simulation) func() {
			for _, m := range selectMany(s.random, s.metadataMachines, 3) {
				s.network.unblockLinks()
				s.network.blockLinks([]*machine{m}, s.metadataMachines)
				s.holdFault()
			}
			return s.network.unblockLinks
		}},
		{"metadata nodes without a minority of the witnesses", func(s *simulation) func() {
			s.network.blockLinks(s.metadataMachines, selectMany(s.random, s.storageMachines, (s.storageCount-1)/2))
			s.network.blockLinks(selectMany(s.random, s.metadataMachines, 1), s.metadataMachines)
			return s.network.unblockLinks
		}},
		{"change of the witness set during an exemption", func(s *simulation) func() {
			s.network.blockLinks(selectMany(s.random, s.metadataMachines, 1), s.metadataMachines)
			s.holdFault()
			m := selectOne(s.random, s.storageMachines...)
			s.stopMachines(m)
			m.disk = newDisk(false)
			s.startMachines(m)
			return s.network.unblockLinks
		}},
		{"decommission", func(s *simulation) func() {
			for _, m := range []*machine{selectOne(s.random, s.metadataMachines...), selectOne(s.random, s.storageMachines...)} {
				s.logEvent("decommission %s: %v", m, s.admin.SetNodeState(s.Context(), m.name, pb.NodeState_NODE_STATE_DECOMMISSIONING))
			}
			return func() {}
		}},
	}
}

// Ranges split and move, and a fault lasts, while all nodes lose power. A minority of the metadata disks is then restored, and one
// metadata node is off or partitioned. A range may wait for that node, but loses nothing and serves once it is back.
func TestResumptionsUnderRandomFaults(t *testing.T) {
	if *resumptionCount == 0 {
		t.Skip("requires -resumption-count")
	}
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, seed)
			s.startLoad()
			for range *resumptionCount {
				s.interruptPowerWithAbsentNode(selectOne(s.random, listLastingFaults()...))
			}
			s.verifyAfterPowerLoss()
		})
	}
}

func (s *simulation) listMachinesByPower(isOn bool) []*machine {
	return slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return (m.node != nil) != isOn })
}

func (s *simulation) interruptPowerWithAbsentNode(current lastingFault) {
	s.network.setFaultProbability(s.faultProbability)
	s.waitForWrites()
	restored := selectMany(s.random, s.metadataMachines, s.replicaCount/2)
	var images []disk
	for _, m := range restored {
		images = append(images, m.disk.cloneAfterCrash(s.random))
	}
	s.logEvent("inject fault: %s", current.name)
	endFault := current.inject(s)
	s.holdFault()

	var hasServed bool
	for remainingCount := selectOne(s.random, 1, 1, 2); remainingCount > 0; remainingCount-- {
		absent := selectMany(s.random, s.metadataMachines, 1)
		staysOn := absent[0].node != nil && !slices.Contains(restored, absent[0]) && s.random.IntN(3) == 0
		if staysOn {
			s.network.blockLinks(absent, s.metadataMachines)
		}
		s.stopMachines(slices.DeleteFunc(s.listMachinesByPower(true), func(m *machine) bool { return staysOn && m == absent[0] })...)
		endFault()
		if s.network.unblockLinks(); staysOn {
			s.network.blockLinks(absent, s.metadataMachines)
			s.network.blockLinks(s.metadataMachines, absent)
		}
		if remainingCount == 1 {
			swapDisks(restored, images)
		}
		if s.storageCount >= 5 {
			absent = append(absent, selectMany(s.random, s.storageMachines, s.random.IntN(2))...)
		}
		s.logEvent("start without %v; partitioned: %t; restored: %t %v", absent, staysOn, remainingCount == 1, restored)
		s.startMachines(slices.DeleteFunc(s.listMachinesByPower(false), func(m *machine) bool { return slices.Contains(absent, m) })...)
		if remainingCount > 1 {
			// The next power loss falls around the term jumps.
			time.Sleep(selectDuration(s.random, 2*time.Second, 4*time.Second))
			continue
		}
		time.Sleep(time.Second) // Responses from before the power loss have arrived by then.
		writeCount := s.countWrites()
		time.Sleep(absenceDuration)
		hasServed = s.countWrites() > writeCount
	}
	s.Logf("fault: %s; served without the absent node: %t", current.name, hasServed)

	s.network.unblockLinks()
	s.network.setFaultProbability(0)
	s.startMachines(s.listMachinesByPower(false)...)
	for _, m := range s.listMachines() {
		s.waitUntil(func() error { return s.admin.SetNodeState(s.Context(), m.name, pb.NodeState_NODE_STATE_ACTIVE) })
	}
	s.waitUntilHealthy()
}
