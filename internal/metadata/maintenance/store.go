package maintenance

import (
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const proposalTimeout = 30 * time.Second

// readRange calls read with the leader's applied state of the range that contains key.
func (w *Worker) readRange(key keys.RangeKey, read func(statemachine.View) error) error {
	view, err := w.options.Store.ReadLocal(key)
	if err != nil {
		return err
	}
	return errors.Join(read(view), view.Iterator.Close())
}

// proposeCommand waits for the outcome and returns its error.
func (w *Worker) proposeCommand(ctx context.Context, key keys.RangeKey, command *pb.Command, plannedEffects ...*pb.LifecycleEffect) error {
	bucketID, _, _ := key.ParseObjectKey()
	command.FeedRound = w.rounds.StartRead(bucketID, command).WaitForRound()
	encoded, err := clusterversion.EncodeCommand(command, w.options.Cluster.GetClusterVersion())
	if err != nil {
		return err
	}
	failures := make(chan error, 1)
	w.options.Store.Propose(key, encoded, func(result []byte, err error) {
		var outcome pb.Outcome
		if err == nil {
			err = outcome.UnmarshalVT(result)
		}
		w.rounds.ObserveOutcome(key, &outcome)
		// Here, so that a command that commits after the timeout is reported too.
		effects := outcome.LifecycleEffects
		// After a change of leader the command may still commit, and the next leader does not report it.
		_, isUnknown := errors.AsType[*replica.RedirectError](err)
		if isUnknown {
			effects = plannedEffects
		}
		for _, effect := range effects {
			if w.options.OnLifecycleEffect != nil {
				w.options.OnLifecycleEffect(effect, isUnknown)
			}
		}
		failures <- errors.Join(err, object.DecodeError(outcome.Error))
	})
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	select {
	case err := <-failures:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}
