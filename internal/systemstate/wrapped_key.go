package systemstate

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// replaceWrappedKey accepts only a successor of the stored key, which has all of its data keys.
func (t *transaction) replaceWrappedKey(wrapped []byte) (*pb.SystemResult, error) {
	if bytes.Equal(wrapped, t.state.WrappedClusterKey) {
		return &pb.SystemResult{State: t.state}, nil
	}
	if !clusterkey.IsSuperseded(t.state.WrappedClusterKey, wrapped) {
		return nil, object.NewError(object.Conflict, "wrapped key %016x is no successor of the stored key %016x",
			clusterkey.ComputeDigest(wrapped), clusterkey.ComputeDigest(t.state.WrappedClusterKey))
	}
	t.state.WrappedClusterKey, t.state.RewrapControllerId = wrapped, t.state.ControllerId
	t.removeWrappedKeyFromOutcomes()
	return t.putChangedConfig(), nil
}

// removeWrappedKeyFromOutcomes rewrites the recorded outcomes that hold a copy of the state.
func (t *transaction) removeWrappedKeyFromOutcomes() {
	lower := makeRecordKey(kindOutcome, "")
	iterator, err := t.batch.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: makeRecordKey(kindOutcome+1, "")})
	if t.recordFailure("scan from", lower, err); err != nil {
		return
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		outcome, err := decodeRecord[pb.SystemResult](iterator)
		if t.recordFailure("scan from", lower, err); outcome.GetState().GetWrappedClusterKey() != nil {
			outcome.State.WrappedClusterKey = nil
			t.putRecord(slices.Clone(iterator.Key()), outcome)
		}
	}
	t.recordFailure("scan from", lower, iterator.Close())
}
