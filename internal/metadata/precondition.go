package metadata

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

// turnTimeout is how long one conditional writer can make the other writers of its key wait.
const turnTimeout = 100 * time.Millisecond

// contentionTable lets one conditional writer per key store its bytes at a time. It affects only
// cost: apply evaluates every precondition again.
type contentionTable struct {
	mutex sync.Mutex
	turns map[string]*turn
}

// turn lasts until the next command for its key has been applied, or turnTimeout.
type turn struct {
	ended chan struct{}
	timer *time.Timer
}

// beginTurn returns nil if the caller now has the turn, or else the channel that closes when the
// current turn ends.
func (t *contentionTable) beginTurn(key keys.RangeKey) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.turns[string(key)]; current != nil {
		return current.ended
	}
	if t.turns == nil {
		t.turns = map[string]*turn{}
	}
	t.turns[string(key)] = &turn{ended: make(chan struct{}), timer: time.AfterFunc(turnTimeout, func() { t.endTurn(key) })}
	return nil
}

func (t *contentionTable) endTurn(key keys.RangeKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.turns[string(key)]; current != nil {
		current.timer.Stop()
		close(current.ended)
		delete(t.turns, string(key))
	}
}

// checkPrecondition returns an encoded pb.Outcome, which is empty for "proceed".
func (s *service) checkPrecondition(ctx context.Context, key keys.RangeKey, body []byte) ([]byte, error) {
	command := new(pb.Command)
	if err := command.UnmarshalVT(body); err != nil {
		return nil, err
	}
	for start := time.Now(); ; {
		view, err := s.Store.ReadLocal(key)
		if err != nil {
			return nil, err
		}
		wouldProceed, err := objectstate.PreviewPrecondition(view, key, command)
		if err := errors.Join(err, view.Iterator.Close()); err != nil {
			return nil, err
		}
		if !wouldProceed {
			return s.proposeAndWait(ctx, key, body)
		}
		ended := s.contention.beginTurn(key)
		if ended == nil || time.Since(start) >= turnTimeout {
			return nil, nil
		}
		select {
		case <-ended:
		case <-time.After(turnTimeout - time.Since(start)):
		}
	}
}

func (s *service) proposeAndWait(ctx context.Context, key keys.RangeKey, command []byte) ([]byte, error) {
	type outcome struct {
		result []byte
		err    error
	}
	outcomes := make(chan outcome, 1)
	s.Store.Propose(key, command, func(result []byte, err error) { outcomes <- outcome{result, err} })
	select {
	case applied := <-outcomes:
		return applied.result, applied.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
