package recovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// All metadata nodes are erased. A storage node describes its --join addresses together with the registered ones.
func TestRecoveryWaitsOnlyForRegisteredMetadataNodes(t *testing.T) {
	checkAbsentNodes := func(isAbsentRegistered, hasRegisteredList bool) error {
		absent := []string{rpctest.Start(t, "", nil).Address} // That endpoint serves no method.
		var registered []string
		for storeID := range uint64(3) {
			endpoint := rpctest.Start(t, "", nil)
			registered = append(registered, endpoint.Address)
			RegisterDescription(endpoint.Server, func() *pb.NodeDescription {
				return &pb.NodeDescription{Role: pb.NodeRole_NODE_ROLE_METADATA, Address: endpoint.Address}
			})
			rebuild.SurveyStore.Handle(endpoint.Server, func(context.Context, *pb.Empty) (*pb.StoreInventory, error) {
				return &pb.StoreInventory{Identity: &pb.StoreIdentity{StoreId: storeID + 1, Address: endpoint.Address}}, nil
			})
		}
		storage := rpctest.Start(t, "", nil)
		RegisterDescription(storage.Server, func() *pb.NodeDescription {
			description := &pb.NodeDescription{Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: storage.Address, ClusterId: 1,
				MetadataAddresses: slices.Concat(absent, registered)}
			if isAbsentRegistered {
				description.RegisteredMetadataAddresses = description.MetadataAddresses
			} else if hasRegisteredList {
				description.RegisteredMetadataAddresses = registered
			}
			return description
		})
		client := &admin.Client{Transport: storage.Client, JoinAddresses: append([]string{storage.Address}, registered...)}
		r := &coordinator{Client: client, startedAt: time.Now(), wasEmpty: map[string]bool{}, hasSentMarks: map[string]bool{}}
		require.NoError(t, r.surveyCluster(t.Context()))
		return r.checkAbsentMetadataNodes(t.Context())
	}
	require.NoError(t, checkAbsentNodes(false, true))
	require.ErrorContains(t, checkAbsentNodes(true, true), "--skip-absent-nodes")
	require.ErrorContains(t, checkAbsentNodes(false, false), "--skip-absent-nodes")
}
