package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *fakeCluster) ProposeAndArchive(
	ctx context.Context, key keys.RangeKey, command *pb.Command,
) (*pb.Outcome, error) {
	outcome, err := c.Propose(ctx, key, command)
	if err == nil && c.isArchiveStalled {
		return nil, object.NewError(object.ServiceUnavailable, "the change is not archived yet")
	}
	return outcome, err
}

func TestLegalHoldTakesEffectAtOnceAndSucceedsOnceArchived(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled = true })
	name := VersionName{ObjectName: testName, VersionID: putBytes(t, g, testName.Key, nil).VersionID}
	cluster.isArchiveStalled = true
	// The second request is a retry, and the third changes nothing.
	for _, caller := range []Caller{testCaller, testCaller, {}} {
		_, err := g.PutLegalHold(t.Context(), caller, name, pb.LegalHold_LEGAL_HOLD_ON)
		require.ErrorIs(t, err, object.ServiceUnavailable)
		_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: name})
		require.ErrorIs(t, err, object.AccessDenied)
	}
	cluster.isArchiveStalled = false
	_, err := g.PutLegalHold(t.Context(), testCaller, name, pb.LegalHold_LEGAL_HOLD_ON)
	require.NoError(t, err)

	cluster.isArchiveStalled = true
	_, err = g.PutLegalHold(t.Context(), Caller{}, name, pb.LegalHold_LEGAL_HOLD_OFF)
	require.NoError(t, err, "a lost release only keeps the hold")
}
