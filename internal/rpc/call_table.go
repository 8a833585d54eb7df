package rpc

import (
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// responseDecoder decodes a response, which is valid until it returns, and passes it to the typed function done.
type responseDecoder func(done any, encoded []byte, payload buffer.Slice, err error)

// callback is a closure that needs no allocation. It is zero for a one-way message.
type callback struct {
	deliverResponse responseDecoder
	done            any
}

func (c callback) isSet() bool { return c.deliverResponse != nil }

func (c callback) failCall(err error) { c.deliverResponse(c.done, nil, buffer.Slice{}, err) }

// Pending is a call in progress.
type Pending struct {
	table  *callTable
	callID uint64
	// err is set if the request was not queued.
	err error
}

// Cancel abandons the call, which the peer may still execute. It returns true if the callback has
// not run and never will.
func (p Pending) Cancel() bool { return p.table != nil && p.table.findCall(p.callID, true).isSet() }

// callTable holds the callbacks of the calls in progress. A call ID is an index of slots in its low callIndexBits, and
// a sequence number above them, so that a late response finds no later call.
type callTable struct {
	callCount atomic.Int64

	mutex        sync.Mutex
	lastSequence uint64
	slots        []callSlot
	freeIndexes  []uint32
}

const callIndexBits = 24

type callSlot struct {
	// callID is 0 in a free slot.
	callID uint64
	done   callback
}

func (t *callTable) addCall(done callback) Pending {
	if !done.isSet() {
		return Pending{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := uint32(len(t.slots))
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.slots = append(t.slots, callSlot{})
	}
	// The sequence wraps without becoming 0.
	t.lastSequence = t.lastSequence%(1<<(64-callIndexBits)-1) + 1
	callID := t.lastSequence<<callIndexBits | uint64(index)
	t.slots[index] = callSlot{callID, done}
	t.callCount.Add(1)
	return Pending{table: t, callID: callID}
}

func (t *callTable) findCall(callID uint64, shouldRemove bool) (done callback) {
	index := uint32(callID & (1<<callIndexBits - 1))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if callID == 0 || int(index) >= len(t.slots) || t.slots[index].callID != callID {
		return done
	}
	if done = t.slots[index].done; shouldRemove {
		t.slots[index] = callSlot{}
		t.freeIndexes = append(t.freeIndexes, index)
		t.callCount.Add(-1)
	}
	return done
}

func (t *callTable) finishCall(header frameHeader, message []byte, payload buffer.Slice) {
	switch done := t.findCall(header.callID, header.kind != framePartialResponse); {
	case !done.isSet():
		payload.Release()
	case header.kind == frameError:
		failure := new(pb.Error)
		err := failure.UnmarshalVT(message)
		if err == nil {
			err = object.DecodeError(failure)
		}
		done.failCall(err)
	default:
		done.deliverResponse(done.done, message, payload, nil)
	}
}

func (t *callTable) failCalls(err error) {
	t.mutex.Lock()
	slots := t.slots
	t.slots, t.freeIndexes = nil, nil
	t.callCount.Store(0)
	t.mutex.Unlock()
	for _, slot := range slots {
		if slot.done.isSet() {
			slot.done.failCall(err)
		}
	}
}
