package metadata

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

// checkPrecondition returns an encoded pb.Outcome, which is empty for "proceed".
func (s *service) checkPrecondition(ctx context.Context, label admission.Label, key keys.RangeKey, body []byte) ([]byte, error) {
	if err := objectstate.CommandSchema.CheckMessage(body); err != nil {
		return nil, err
	}
	command := new(pb.Command)
	if err := command.UnmarshalVT(body); err != nil {
		return nil, err
	}
	start, backoff := time.Now(), s.contention.addContender(key)
	defer s.contention.removeContender(key)
	// The preview is repeated with the lock, because the previous holder may have won in between.
	for holdsLock := false; ; {
		wouldProceed, err := s.previewPrecondition(key, command)
		if holdsLock && !wouldProceed {
			s.contention.unlockKey(key)
		}
		switch {
		case err != nil:
			return nil, err
		case !wouldProceed:
			result, err := s.logRejection(ctx, label, key, body)
			if err == nil {
				// The jitter keeps the losers of one round from returning together.
				time.Sleep(backoff - rand.N(backoff/4+1) - time.Since(start))
			}
			return result, err
		case holdsLock || time.Since(start) >= keyLockTimeout:
			return nil, nil
		}
		ended := s.contention.tryLockKey(key)
		if holdsLock = ended == nil; !holdsLock {
			// The holder will probably win, so an early wakeup would only take CPU time from the next winner.
			time.Sleep(backoff / 4)
			select {
			case <-ended:
			case <-time.After(keyLockTimeout - time.Since(start)):
			}
		}
	}
}

func (s *service) previewPrecondition(key keys.RangeKey, command *pb.Command) (wouldProceed bool, err error) {
	view, err := s.Store.ReadLocal(key)
	if err != nil {
		return false, err
	}
	wouldProceed, err = objectstate.PreviewPrecondition(view, key, command)
	return wouldProceed, errors.Join(err, view.Iterator.Close())
}

// logRejection proposes a check that is expected to fail, and returns its outcome.
func (s *service) logRejection(ctx context.Context, label admission.Label, key keys.RangeKey, command []byte) ([]byte, error) {
	refusal := s.checkSpace(key, command)
	if refusal != nil && !errors.Is(refusal, object.StorageFull) {
		return nil, refusal
	}
	if refusal = cmp.Or(refusal, s.checkSample(key, command)); refusal != nil {
		return (&pb.Outcome{Error: object.EncodeError(refusal)}).MarshalVT()
	}
	type outcome struct {
		result []byte
		err    error
	}
	outcomes := make(chan outcome, 1)
	s.Store.ProposeWithLabel(label, key, command, replica.ResultFunc(func(result []byte, err error) { outcomes <- outcome{result, err} }))
	select {
	case applied := <-outcomes:
		return applied.result, applied.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}
