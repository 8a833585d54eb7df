package site_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// A replica of cluster version 5 would ignore the field, and one of this release would not.
func TestNoCommandHasAChangeOfALaterClusterVersion(t *testing.T) {
	l, imported := newLockedLink(t, nil)
	l.replica.ClusterVersion = clusterversion.Version5
	imported.Version.Id.ForeignId = []byte("foreign-id")
	l.observeCommand = func(request objectstatetest.Request, _ *pb.PullProgress) error {
		if bytes.Contains(request.Command, imported.Version.Id.ForeignId) {
			t.Error("a command has the foreign ID")
		}
		return nil
	}
	require.ErrorContains(t, l.pullChanges(imported), "run `rangestore upgrade finalize` at the secondary")
}
