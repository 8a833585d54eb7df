package widequorum

import (
	"maps"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

// Answer is what a quorum of the witnesses has for one range.
type Answer struct {
	// Latest is nil if the range has had no exemption and no jump.
	Latest *pb.Exemption
	// HasConflict is set if a witness has another exemption with the term and serial of the sent one. That is from a copy of the cluster.
	HasConflict bool
	// Epoch is the exemption epoch of the witness set.
	Epoch uint64
}

// Witnesses are the ones that a store knows, with those that an operator has named as destroyed.
type Witnesses struct {
	Set       *pb.WitnessSet
	Destroyed witness.Destroyed
}

type call struct {
	sent *pb.Exemption
	done func(Answer)
}

// Queue holds at most one request per range for the next round. It is safe for concurrent use.
type Queue struct {
	// Wakeup is signaled by AddRequest.
	Wakeup wakeup.Signal

	mutex sync.Mutex
	calls map[uint64]call
	// absentAddresses are the witnesses that the last round lacked, if it failed.
	absentAddresses []string
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue { return &Queue{Wakeup: wakeup.NewSignal(), calls: map[uint64]call{}} }

// AddRequest replaces the range's request. done is called only if a quorum answers it, and must not block.
func (q *Queue) AddRequest(exemption *pb.Exemption, done func(Answer)) {
	q.mutex.Lock()
	q.calls[exemption.RangeId] = call{exemption, done}
	q.mutex.Unlock()
	q.Wakeup.NotifyWaiter()
}

// ListAbsentAddresses returns the witnesses that did not answer the last round, or nil if that had a quorum.
func (q *Queue) ListAbsentAddresses() []string {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.absentAddresses
}

func (q *Queue) setAbsentAddresses(addresses []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.absentAddresses = addresses
}

// Round is one request for all witnesses.
type Round struct {
	Request   *pb.ExemptionRequest
	queue     *Queue
	witnesses Witnesses
	calls     []call
}

// TakeRound empties the queue. It returns nil if that was empty, or if there is no witness set.
func (q *Queue) TakeRound(witnesses Witnesses) *Round {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	defer clear(q.calls)
	if len(q.calls) == 0 || witnesses.Set == nil {
		return nil
	}
	round := &Round{Request: &pb.ExemptionRequest{}, queue: q, witnesses: witnesses}
	for _, rangeID := range slices.Sorted(maps.Keys(q.calls)) {
		round.calls = append(round.calls, q.calls[rangeID])
		round.Request.Exemptions = append(round.Request.Exemptions, q.calls[rangeID].sent)
	}
	return round
}

// ListAddresses returns the witnesses to ask.
func (r *Round) ListAddresses() []string {
	return witness.NewQuorum(r.witnesses.Set).ListAllAddresses()
}

// HasQuorum reports whether responses, by address, suffice.
func (r *Round) HasQuorum(responses map[string]*pb.ExemptionResponse) bool {
	quorum, answers := witness.NewQuorum(r.witnesses.Set), witness.CollectAnswers(responses)
	if witness.HasOnlyQueries(r.Request) {
		return quorum.HasEveryExemption(answers.HasMember)
	}
	// A destroyed witness is absent from every later query, which allows for all that absent ones may have stored.
	return quorum.IsMet(witness.RuleServing, func(member *pb.WitnessMember) bool {
		return answers.HasMember(member) || r.witnesses.Destroyed.HasMember(member)
	})
}

// FinishRound answers the requests if responses suffice. If one has a newer witness set, it returns that instead.
func (r *Round) FinishRound(responses map[string]*pb.ExemptionResponse) (newer *pb.WitnessSet) {
	if newer = witness.FindNewerSet(r.witnesses.Set, responses); newer != nil {
		return newer
	}
	if !r.HasQuorum(responses) {
		quorum := witness.NewQuorum(r.witnesses.Set).WithDestroyed(r.witnesses.Destroyed)
		r.queue.setAbsentAddresses(quorum.ListAbsentAddresses(witness.CollectAnswers(responses).HasMember))
		return nil
	}
	r.queue.setAbsentAddresses(nil)
	stored := map[uint64][]*pb.Exemption{}
	for _, address := range slices.Sorted(maps.Keys(responses)) {
		for _, exemption := range responses[address].Exemptions {
			stored[exemption.RangeId] = append(stored[exemption.RangeId], exemption)
		}
	}
	for _, c := range r.calls {
		answer := Answer{Epoch: r.witnesses.Set.ExemptionEpoch}
		for _, exemption := range stored[c.sent.RangeId] {
			answer.Latest = witness.MergeExemptions(answer.Latest, exemption.CloneVT())
			isSame := exemption.EqualVT(witness.MergeExemptions(c.sent, exemption))
			answer.HasConflict = answer.HasConflict || witness.CompareExemptions(exemption, c.sent) == 0 && !isSame
		}
		c.done(answer)
	}
	return nil
}
