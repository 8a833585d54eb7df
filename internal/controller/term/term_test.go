package term

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

type countingStore struct {
	Store
	proposalCount int
}

func (s *countingStore) Propose(_ keys.RangeKey, _ []byte, done func([]byte, error)) {
	s.proposalCount++
	done(nil, nil)
}

// The sampler can wait for the reconciliation of the time, which ends the term. Its sample lacks the recovered dates.
func TestEndedTermProposesNothing(t *testing.T) {
	store := &countingStore{}
	term := New(t.Context(), store, slog.New(slog.DiscardHandler))
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_PutSample{PutSample: &pb.TimeSample{UptimeUs: 1}}}
	_, err := term.ProposeCommand(command)
	require.NoError(t, err)

	term.Cancel(errors.New("the time was reconciled"))
	_, err = term.ProposeCommand(command)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, store.proposalCount)
}
