package controller

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// pageRecorder records the largest number of keys in one response.
type pageRecorder struct {
	admin.Reader
	cluster     *testCluster
	maxKeyCount int
}

func (r *pageRecorder) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	response := r.cluster.requireControlResponse(request)
	r.maxKeyCount = max(r.maxKeyCount, len(response.AccessKeys))
	return response, nil
}

func TestAccessKeysAreListedInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		expectedIDs := []string{c.nodes[0].controller.current.Load().term.GetState().Config.RootKeyId}
		for range 1999 {
			key := systemstate.NewAccessKey("agent")
			c.changeKey(&pb.AccessKeyChange{Change: &pb.AccessKeyChange_Create{Create: key}})
			expectedIDs = append(expectedIDs, key.Id)
		}
		recorder := &pageRecorder{cluster: c}
		listed, err := admin.Inspector{Reader: recorder}.ListAccessKeys(t.Context())
		require.NoError(t, err)
		var listedIDs []string
		for _, key := range listed {
			listedIDs = append(listedIDs, key.Id)
		}
		slices.Sort(expectedIDs)
		require.Equal(t, expectedIDs, listedIDs)
		require.Equal(t, 1000, recorder.maxKeyCount)
	})
}
