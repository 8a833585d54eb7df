package metadata

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

// A rejection waits at most 1/rejectionDelayDivisor of its backoff for the next winner's command.
const rejectionDelayDivisor = 8

// checkPrecondition returns an encoded pb.Outcome, which is empty for "proceed".
func (s *service) checkPrecondition(ctx context.Context, key keys.RangeKey, body []byte) ([]byte, error) {
	command := new(pb.Command)
	if err := command.UnmarshalVT(body); err != nil {
		return nil, err
	}
	start, backoff := time.Now(), s.contention.addContender(key)
	defer s.contention.removeContender(key)
	for {
		view, err := s.Store.ReadLocal(key)
		if err != nil {
			return nil, err
		}
		wouldProceed, err := objectstate.PreviewPrecondition(view, key, command)
		if err := errors.Join(err, view.Iterator.Close()); err != nil {
			return nil, err
		}
		if !wouldProceed {
			result, err := s.logRejection(ctx, key, body, backoff/rejectionDelayDivisor)
			if err == nil {
				time.Sleep(backoff - time.Since(start))
			}
			return result, err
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

// logRejection proposes a check that is expected to fail, within maxDelay, and returns its outcome.
func (s *service) logRejection(ctx context.Context, key keys.RangeKey, command []byte, maxDelay time.Duration) ([]byte, error) {
	type outcome struct {
		result []byte
		err    error
	}
	outcomes := make(chan outcome, 1)
	s.contention.queueRejection(key, maxDelay, func() {
		s.Store.Propose(key, command, func(result []byte, err error) { outcomes <- outcome{result, err} })
	})
	select {
	case applied := <-outcomes:
		return applied.result, applied.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
