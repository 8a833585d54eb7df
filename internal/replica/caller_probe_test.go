package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// callerRead is a read whose caller probes the terms. Each voter receives its request at a time of its own.
type callerRead struct {
	simulation *simulation
	key        keys.RangeKey
	minLength  uint64
	probe      CallerProbe
	unasked    []*pb.ReplicaDescriptor
	terms      []uint64
	// result is the leader's answer, or nil. outcome is what the caller has accepted.
	result    *listResult
	outcome   requestOutcome
	isRefuted bool
}

// startCallerRead takes node for the leader of the range in descriptor.
func (s *simulation) startCallerRead(node *simulatedNode, key keys.RangeKey, descriptor *pb.RangeDescriptor) *callerRead {
	c := &callerRead{simulation: s, key: key, minLength: s.acknowledged[string(key)]}
	c.probe.Request = &pb.CallerProbe{RangeId: descriptor.GetRangeId(), Generation: descriptor.GetGeneration()}
	for _, listed := range descriptor.GetReplicas() {
		c.unasked, c.probe.Request.VoterIds = append(c.unasked, listed), append(c.probe.Request.VoterIds, listed.ReplicaId)
		if listed.StoreId == node.storeID {
			c.probe.Request.LeaderReplicaId = listed.ReplicaId
		}
	}
	return c
}

func getLocalDescriptor(node *simulatedNode, key keys.RangeKey) *pb.RangeDescriptor {
	location, _ := node.LocateRange(key)
	return location.GetRange()
}

// askVoter delivers the request for unasked[index] to the node that now has its address.
func (c *callerRead) askVoter(index int) {
	listed := c.unasked[index]
	c.unasked = slices.Delete(c.unasked, index, index+1)
	for _, node := range c.simulation.nodes {
		switch {
		case node.options.Address != listed.Address:
		case listed.ReplicaId != c.probe.Request.LeaderReplicaId:
			c.terms = append(c.terms, node.GetFollowedTerm(listed.StoreId, c.probe.Request.RangeId, listed.ReplicaId))
		default:
			node.ReadSpan(admission.Label{}, ReadScope{Key: c.key}, &c.probe, makeReader(c.key, func(result listResult) { c.result = &result }))
			if !node.areReadersBusy {
				node.readQueue.drainItems()
			}
		}
	}
}

// evaluateAnswers accepts the result as soon as its term is confirmed, and reports whether the read has ended.
func (c *callerRead) evaluateAnswers() bool {
	if c.result == nil {
		return false
	}
	confirmedCount := 1
	for _, term := range c.terms {
		if term == c.probe.UnconfirmedTerm {
			confirmedCount++
		}
	}
	if c.result.err == nil && c.probe.UnconfirmedTerm != 0 && confirmedCount <= len(c.probe.Request.VoterIds)/2 {
		c.isRefuted = len(c.unasked) == 0 && c.result.length < c.minLength
		return len(c.unasked) == 0
	}
	c.simulation.makeResultCheck(c.key, c.minLength, &c.outcome)(*c.result)
	return true
}

func (c *callerRead) askAllVoters() *callerRead {
	for len(c.unasked) > 0 {
		c.askVoter(0)
	}
	c.evaluateAnswers()
	return c
}

// advanceCallerReads may start a read, with the current descriptor of node or an earlier one, and delivers some requests of all reads.
func (m *modelRun) advanceCallerReads(node *simulatedNode, key keys.RangeKey) {
	if m.defect != defectNone {
		return
	}
	if descriptor := getLocalDescriptor(node, key); descriptor != nil {
		if m.formerDescriptors = append(m.formerDescriptors, descriptor); m.callerRandom.IntN(4) == 0 {
			descriptor = m.formerDescriptors[m.callerRandom.IntN(len(m.formerDescriptors))]
		}
		m.callerReads = append(m.callerReads, m.startCallerRead(node, key, descriptor))
	}
	m.callerReads = slices.DeleteFunc(m.callerReads, func(c *callerRead) bool {
		for len(c.unasked) > 0 && m.callerRandom.IntN(4) > 0 {
			c.askVoter(m.callerRandom.IntN(len(c.unasked)))
		}
		hasEnded := c.evaluateAnswers()
		m.countCallerRead(c)
		return hasEnded
	})
}

func (m *modelRun) countCallerRead(c *callerRead) {
	if c.isRefuted {
		m.coverage.refutedCallerReads.Add(1)
	} else if c.outcome.isSuccess() && c.probe.UnconfirmedTerm != 0 {
		m.coverage.confirmedCallerReads.Add(1)
	}
}

func TestLeaderSendsNoProbeBesideThatOfTheCaller(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		c := s.startCallerRead(s.nodes[1], key, getLocalDescriptor(s.nodes[1], key)).askAllVoters()
		require.Equal(t, requestOutcome{listResult{length: 1}, true}, c.outcome)
		require.False(t, s.nodes[1].prober.sendProbes())
		require.Zero(t, s.nodes[1].requestSize.Load())
	})
}

func TestLeaderConfirmsTheReadOfACallerWithOtherVoters(t *testing.T) {
	for name, change := range map[string]func(*pb.CallerProbe){
		"range":         func(probe *pb.CallerProbe) { probe.RangeId++ },
		"generation":    func(probe *pb.CallerProbe) { probe.Generation++ },
		"leader":        func(probe *pb.CallerProbe) { probe.LeaderReplicaId++ },
		"missing voter": func(probe *pb.CallerProbe) { probe.VoterIds = probe.VoterIds[:2] },
		"other voter":   func(probe *pb.CallerProbe) { probe.VoterIds[2] += 10 },
	} {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			c := s.startCallerRead(s.nodes[1], key, getLocalDescriptor(s.nodes[1], key))
			change(c.probe.Request)
			s.nodes[1].ReadSpan(admission.Label{}, ReadScope{Key: key}, &c.probe, makeReader(key, func(result listResult) { c.result = &result }))
			s.nodes[1].readQueue.drainItems()
			require.Nil(t, c.result, name)
			s.exchangeProbes(0, 1, 2)
			require.Equal(t, &listResult{}, c.result, name)
			require.Zero(t, c.probe.UnconfirmedTerm, name)
		})
	}
}
