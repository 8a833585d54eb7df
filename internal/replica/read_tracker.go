package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
)

type read struct {
	key   keys.RangeKey
	done  Reader
	tick  uint64
	label admission.Label
}

// readRound is the reads that arrived before one ReadIndex request.
type readRound struct {
	id uint64
	// index is 0 until a quorum has confirmed the leadership.
	index uint64
	reads []read
}

// readTracker holds the reads of one range that wait for Raft's ReadIndex. It does no I/O and answers no caller.
type readTracker struct {
	queuedReads []read
	// Only the last round can be unconfirmed.
	rounds      []readRound
	lastRoundID uint64
}

// startReadRound returns the context for ReadIndex, or nil if no round can start.
func (t *readTracker) startReadRound() []byte {
	if len(t.queuedReads) == 0 || t.getUnconfirmedRound() != nil {
		return nil
	}
	t.lastRoundID++
	t.rounds, t.queuedReads = append(t.rounds, readRound{id: t.lastRoundID, reads: t.queuedReads}), nil
	return binary.AppendUvarint(nil, t.lastRoundID)
}

func (t *readTracker) getUnconfirmedRound() *readRound {
	if last := len(t.rounds) - 1; last >= 0 && t.rounds[last].index == 0 {
		return &t.rounds[last]
	}
	return nil
}

func (t *readTracker) confirmReads(state raft.ReadState) {
	id, _ := binary.Uvarint(state.RequestCtx)
	if round := t.getUnconfirmedRound(); round != nil && round.id == id {
		round.index = state.Index
	}
}

// takeConfirmedReads returns the reads of the oldest round, or nil unless that is confirmed and its index is applied.
func (t *readTracker) takeConfirmedReads(appliedIndex uint64) []read {
	if len(t.rounds) == 0 || t.rounds[0].index == 0 || t.rounds[0].index > appliedIndex {
		return nil
	}
	reads := t.rounds[0].reads
	t.rounds = slices.Delete(t.rounds, 0, 1)
	return reads
}

// takeReadsUntil removes the queued reads that arrived at or before lastTick.
func (t *readTracker) takeReadsUntil(lastTick uint64) []read {
	return extractItems(&t.queuedReads, func(request read) bool { return request.tick <= lastTick })
}

// requeueReads makes the reads of all rounds wait for a new one.
func (t *readTracker) requeueReads() {
	for _, round := range slices.Backward(t.rounds) {
		t.queuedReads = append(round.reads, t.queuedReads...)
	}
	t.rounds = nil
}
