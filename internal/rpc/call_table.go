package rpc

import (
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// callback receives an encoded response that is valid until it returns.
type callback func(encoded []byte, payload buffer.Slice, err error)

// Pending is a call in progress.
type Pending struct {
	table  *callTable
	callID uint64
	// err is set if the request was not queued.
	err error
}

// Cancel abandons the call, which the peer may still execute. It returns true if the callback has
// not run and never will.
func (p Pending) Cancel() bool { return p.table != nil && p.table.removeCall(p.callID) != nil }

// callTable holds the callbacks of the calls in progress, by call ID.
type callTable struct {
	callCount atomic.Int64

	mutex      sync.Mutex
	lastCallID uint64
	callbacks  map[uint64]callback
}

func (t *callTable) addCall(done callback) Pending {
	if done == nil {
		return Pending{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callbacks == nil {
		t.callbacks = map[uint64]callback{}
	}
	t.lastCallID++
	t.callbacks[t.lastCallID] = done
	t.callCount.Store(int64(len(t.callbacks)))
	return Pending{table: t, callID: t.lastCallID}
}

func (t *callTable) removeCall(callID uint64) callback {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	done := t.callbacks[callID]
	delete(t.callbacks, callID)
	t.callCount.Store(int64(len(t.callbacks)))
	return done
}

func (t *callTable) finishCall(header frameHeader, message []byte, payload buffer.Slice) {
	switch done := t.removeCall(header.callID); {
	case done == nil:
		payload.Release()
	case header.kind == frameError:
		failure := new(pb.Error)
		err := failure.UnmarshalVT(message)
		if err == nil {
			err = object.DecodeError(failure)
		}
		done(nil, buffer.Slice{}, err)
	default:
		done(message, payload, nil)
	}
}

func (t *callTable) failCalls(err error) {
	t.mutex.Lock()
	callbacks := t.callbacks
	t.callbacks = nil
	t.callCount.Store(0)
	t.mutex.Unlock()
	for _, done := range callbacks {
		done(nil, buffer.Slice{}, err)
	}
}
