package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
	"github.com/rangestore/rangestore/internal/witness"
)

// expiryTickCount is how many ticks a leader waits for a silent follower.
const expiryTickCount = 3

// expireWideQuorums lets that time pass only for the commit quorums of the leaders that wait, and reports whether there were any.
func (s *simulation) expireWideQuorums(indexes ...int) (hasExpired bool) {
	for _, index := range indexes {
		for _, entry := range s.nodes[index].registry.listRoutes() {
			if r := entry.replica; r.isLeader() && r.log.commit < r.log.last.index && r.leadership.quorum.GetEpoch() != 0 {
				hasExpired = true
				r.updateUnderMutex(func() {
					for range expiryTickCount {
						r.leadership.quorum.RunTick()
					}
				})
			}
		}
	}
	return hasExpired
}

// runExemptionRounds does the work of package continuity, and reports whether there was any. A write reaches no more witnesses than it needs.
func (n *simulatedNode) runExemptionRounds() (hasWorked bool) {
	s := n.simulation
	for _, queue := range n.ListExemptionQueues() {
		round := queue.TakeRound(n.boot.GetWitnesses())
		if round == nil {
			continue
		}
		addresses, responses := round.ListAddresses(), map[string]*pb.ExemptionResponse{}
		for _, index := range s.witnessRandom.Perm(len(addresses)) {
			if w := s.witnesses[addresses[index]]; !w.isDown && !round.HasQuorum(responses) {
				if response, _ := w.ExchangeExemptions(round.Request.CloneVT()); !s.areAnswersLost || s.witnessRandom.IntN(6) > 0 {
					responses[addresses[index]] = response.CloneVT()
				}
			}
		}
		if witness.HasOnlyQueries(round.Request) {
			s.applyQueryDefects(addresses, responses)
		}
		n.boot.AdoptWitnessSet(round.FinishRound(responses))
		hasWorked = true
	}
	return hasWorked
}

func (s *simulation) applyQueryDefects(addresses []string, responses map[string]*pb.ExemptionResponse) {
	for response := range maps.Values(responses) {
		for _, exemption := range response.Exemptions {
			if s.defect == defectNoCoveringPosition {
				exemption.LogTerm, exemption.LogIndex = 0, 0
			}
			if s.defect == defectNoJumpTerm {
				exemption.JumpTerm = 0
			}
		}
		if s.defect == defectNoExemptions {
			response.Exemptions = nil
		}
	}
	if s.defect == defectNoExemptionMargin && len(responses) > len(addresses)/2 {
		for _, address := range addresses {
			if responses[address] == nil {
				responses[address] = &pb.ExemptionResponse{Stamp: &pb.WitnessStamp{WitnessId: s.witnesses[address].ID}}
			}
		}
	}
}

// applyConfirmationDefect runs for each message that the node sends.
func (n *simulatedNode) applyConfirmationDefect(m message) {
	if n.simulation.defect != defectNoConfirmation || !isFromLeader(m.Message) || !widequorum.IsConfirmationContext(m.Context) {
		return
	}
	r, context := n.registry.findByID(m.rangeID), slices.Clone(m.Context)
	r.postCall(func() {
		if r.isLeader() {
			r.leadership.quorum.RecordConfirmation(m.GetTo(), context)
		}
	})
}

// applyResumptionDefects runs after the node's replicas have worked.
func (n *simulatedNode) applyResumptionDefects() {
	s := n.simulation
	s.keepsFirstEpoch = s.defect == defectNoExemptionEpoch
	for _, entry := range n.registry.listRoutes() {
		switch r := entry.replica; {
		case s.defect == defectNoTermJump:
			r.recovery.resumption.remainingJumpCount = 0
		case s.defect == defectNoSecondJumpRecord && r.recovery.resumption.remainingJumpCount == 1:
			r.recovery.resumption.calls = witnessCalls{nonce: r.recovery.nonce, answer: &widequorum.Answer{Epoch: s.set.GetExemptionEpoch()}, isJumpRecorded: true}
		case s.defect == defectNoQueryBeforeJump && r.recovery.resumption.remainingJumpCount > 0:
			if calls := &r.recovery.resumption.calls; calls.nonce != r.recovery.nonce {
				*calls = witnessCalls{nonce: r.recovery.nonce, answer: &widequorum.Answer{Epoch: s.set.GetExemptionEpoch()}}
			}
		case s.defect == defectNoUnappliedEpoch && r.isLeader() && r.applied.Term != r.log.term:
			if epoch := r.applied.History.GetExemptionEpoch(); epoch != r.leadership.quorum.GetEpoch() {
				r.leadership.quorum = widequorum.NewLeader(newQuorumHost(r), r.record.Range, r.replicaID, r.log.term, r.log.commit, epoch)
			}
		}
	}
}

// cutPowerWithAbsentNode lets the victims and one more node hold elections and write, restores the victims, and keeps that node away while
// the others resume. It is either off or only partitioned. At times a second power loss follows, without another node.
func (m *modelRun) cutPowerWithAbsentNode(key keys.RangeKey) {
	random := m.resumptionRandom
	for range 1 + random.IntN(2) {
		absent := random.IntN(len(m.nodes))
		if leader := m.findLeader(key); leader != nil && random.IntN(2) == 0 {
			absent = leader.index
		}
		images, group := m.simulation.takeImages(m.victims...), append([]int{absent}, m.victims...)
		for range random.IntN(2) * random.IntN(6) {
			m.nodes[absent].raiseTermOf(key)
			m.startCampaign(key, absent, m.victims...)
			m.deliverAllBatches(group...)
		}
		for range random.IntN(3) {
			m.writeKey(m.nodes[absent], key)
			if m.deliverAllBatches(group...); random.IntN(2) == 0 {
				m.deliverAll(group...)
			}
		}
		present := slices.Delete(m.listAll(), absent, absent+1)
		if random.IntN(2) == 0 {
			m.cutPower(absent)
		}
		for _, index := range present {
			m.nodes[index].host = simulatedHost{}
		}
		m.restartNodes(images, present...)
		m.runTicks(silenceTicks+int(absenceTicks)+random.IntN(2*silenceTicks), present...)
		m.writeAfterPowerLoss(key, absent, present)
		// The absent node returns to the witnesses first.
		m.deliverAll(absent)
	}
	m.connected = m.chooseGroup(random.IntN(len(m.nodes)))
}

// rebootBesideAbsentNode lets a random group write, which may exempt any voter. The victims are then restored while the other nodes
// keep running, except one that stays away.
func (m *modelRun) rebootBesideAbsentNode() {
	key := m.keys[m.random.IntN(len(m.keys))]
	leader, images := m.findLeader(key), m.simulation.takeImages(m.victims...)
	m.areMarksLost = true
	for range 1 + m.random.IntN(2) {
		m.writeKey(leader, key)
		m.deliverAll(m.chooseGroup(leader.index)...)
	}
	absent := m.random.IntN(len(m.nodes))
	m.cutPowerAndRestore(images, m.victims...)
	m.runTicks(recoveryTestTicks, m.listAllExcept(absent)...)
	m.writeAfterPowerLoss(key, absent, m.listAllExcept(absent))
	m.checkLiveness(m.keys...)
}

// raiseTermOf deposes the node's replica if it leads.
func (n *simulatedNode) raiseTermOf(key keys.RangeKey) {
	if r := n.findReplica(key); r != nil && r.isLeader() {
		r.updateUnderMutex(func() { r.raiseTerm(r.log.term + 1) })
	}
}

func (m *modelRun) writeAfterPowerLoss(key keys.RangeKey, absent int, present []int) {
	outcome := &requestOutcome{}
	for _, index := range present {
		if m.nodes[index].isLeaderOf(key) {
			outcome = m.nodes[index].startWrite(key)
		}
	}
	m.deliverAll(present...)
	if r := m.nodes[absent].findReplica(key); r != nil && outcome.isSuccess() {
		m.coverage.resumptions.Add(1)
	} else if r != nil {
		m.coverage.refusedResumptions.Add(1)
	}
}

// resumption_test.go has scripts for the rules whose removal few schedules expose.
func TestModelCheckFailsWithoutExemptions(t *testing.T) { requireModelViolation(t, defectNoExemptions) }

func TestModelCheckFailsWithoutTermJump(t *testing.T) { requireModelViolation(t, defectNoTermJump) }

func TestModelCheckFailsWithoutConfirmation(t *testing.T) {
	requireModelViolation(t, defectNoConfirmation)
}
