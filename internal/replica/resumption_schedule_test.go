package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const defaultResumptionScheduleCount = 24

var resumptionScheduleCount = flag.Uint64("replica.resumption-schedules", defaultResumptionScheduleCount,
	"number of schedules of successive resumptions")

// runResumptionSchedule differs from runSchedule in that every round restarts some nodes without another, and that the cluster
// rarely heals in between. The witnesses are 3 to 7, at times in unequal failure domains.
func runResumptionSchedule(seed uint64, defect recoveryDefect, coverage *modelCoverage) any {
	voterCount := []int{3, 3, 3, 5}[seed%4]
	m := &modelRun{simulation: newSimulation(seed, voterCount+int(seed/4%2)), voterCount: voterCount}
	m.defect, m.coverage, m.victims = defect, coverage, []int{0, 1}[:voterCount/2]
	m.images, m.witnessImages = make([][]*crashfs.FS, len(m.nodes)), []*simulatedWitness{{Table: witness.Table{ID: 100}}}
	m.listedWitnesses, m.failureDomains = nil, map[string]string{}
	for offset := range 3 + m.random.IntN(5) {
		m.listedWitnesses = append(m.listedWitnesses, getWitnessAddress(2+offset))
	}
	for index := range modelWitnessCount * int(seed%3/2) {
		m.failureDomains[getWitnessAddress(index)] = fmt.Sprint("rack-", max(0, m.random.IntN(5)-2))
	}
	for index := range modelKeyCount {
		m.keys = append(m.keys, makeTestKey(index))
	}
	return m.runScript(func() {
		m.bootstrapRanges(voterCount, 1)
		m.areMarksLost = true
		m.enableNumbering()
		m.runTicks(silenceTicks, m.listAll()...)
		m.takeImages()
		for range 2 + m.random.IntN(5) {
			m.runResumptionRound(m.keys[m.random.IntN(len(m.keys))])
		}
		m.checkLiveness(m.keys...)
	})
}

func (m *modelRun) runResumptionRound(key keys.RangeKey) {
	absent := m.random.IntN(len(m.nodes))
	if leader := m.findLeader(key); leader != nil && m.random.IntN(3) > 0 {
		absent = leader.index
	}
	present := m.listAllExcept(absent)
	m.restartSomeNodes(absent, present)
	if m.reconnectWitnesses(); m.random.IntN(3) == 0 {
		m.disconnectWitnesses(nil, nil)
	}
	// Without elections, the resumption ends before any exemption. The time may also end within it.
	isInterrupted := m.random.IntN(2) == 0
	if isInterrupted {
		m.isMessageLost = func(int, message) bool { return true }
	}
	m.isRequestLost = func(int, int, *pb.RecoveryRequest) bool { return m.random.IntN(8) == 0 }
	m.runTicks(silenceTicks+int(absenceTicks)+m.random.IntN(8*silenceTicks), present...)
	m.isMessageLost, m.isRequestLost = nil, nil
	if isInterrupted {
		m.disconnectRandomWitnesses()
	}
	for range m.random.IntN(4) {
		m.startCampaign(key, present[m.random.IntN(len(present))], present...)
		m.deliverAllBatches(present...)
	}
	m.writeAfterPowerLoss(key, absent, present)
	m.nodes[absent].startRead(key)
	if m.random.IntN(3) == 0 {
		m.reconnectWitnesses()
		m.runTicks(m.random.IntN(4*silenceTicks), m.listAll()...)
		m.takeImages()
	}
	events := []func(*simulatedNode, keys.RangeKey){
		m.writeKey, m.writeKey, m.splitRange, m.transferLeadership, (*simulatedNode).forceTruncation, m.changeWitnesses, m.changeWitnesses,
	}
	if len(m.nodes) > m.voterCount {
		events = append(events, m.changeVoters, m.changeVoters)
	}
	for range m.random.IntN(2) * m.random.IntN(6) {
		m.runPhase(events[m.random.IntN(len(events))])
	}
	for _, node := range m.nodes {
		node.isDiskSlow, node.areReadersBusy, node.isRoundLong = false, false, false
	}
	m.onSnapshotRequest = nil
}

// restartSomeNodes reboots one or all of present. An absent node that is only partitioned keeps its boot.
func (m *modelRun) restartSomeNodes(absent int, present []int) {
	m.inFlight = nil
	rebooted, isPowerLoss := present[m.random.IntN(len(present))], m.random.IntN(2) == 0
	for index, node := range m.nodes {
		if index != rebooted && (!isPowerLoss || index == absent && m.random.IntN(2) == 0) {
			continue
		}
		if node.host = (simulatedHost{}); index != absent && slices.Contains(m.victims, index) && m.random.IntN(4) > 0 {
			images := m.images[index]
			node.restartFrom(images[len(images)-1-m.random.IntN(min(2, len(images)))])
		} else {
			node.restartStore()
		}
	}
}

func (m *modelRun) disconnectRandomWitnesses() {
	downCount := len(m.listedWitnesses) - m.random.IntN(2)*m.random.IntN(len(m.listedWitnesses))
	for _, index := range m.random.Perm(len(m.listedWitnesses))[:downCount] {
		m.witnesses[m.listedWitnesses[index]].isDown = true
	}
}

func TestModelCheckOfSuccessiveResumptions(t *testing.T) {
	var coverage modelCoverage
	for seed := *firstSeed; seed < *firstSeed+*resumptionScheduleCount; seed++ {
		if failure := runResumptionSchedule(seed, defectNone, &coverage); failure != nil {
			t.Errorf("-replica.seed=%d -replica.resumption-schedules=1: %v", seed, failure)
		}
	}
	t.Logf("%d rounds wrote without a node, %d did not", coverage.resumptions.Load(), coverage.refusedResumptions.Load())
	if *resumptionScheduleCount >= defaultResumptionScheduleCount {
		require.Positive(t, min(coverage.resumptions.Load(), coverage.refusedResumptions.Load()))
	}
}

// Few schedules expose this, so the search starts at a seed that has. successive_resumptions_test.go has a script for it.
func TestModelCheckFailsWithoutJumpTerms(t *testing.T) {
	const startSeed, maxScheduleCount = 202, 2000
	for seed := uint64(startSeed); seed < startSeed+maxScheduleCount; seed++ {
		if failure, isViolation := runResumptionSchedule(seed, defectNoJumpTerm, &modelCoverage{}).(violation); isViolation {
			t.Logf("seed %d: %v", seed, failure)
			return
		}
	}
	require.Fail(t, "no schedule has violated safety")
}
