// Package storagetest runs storage nodes on loopback for tests.
package storagetest

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/storage"
)

// Node is a running storage service with its RPC endpoint.
type Node struct {
	*rpctest.Endpoint
	Service *storage.Service
	Options storage.Options
}

// Start runs a node in a new boot until the test ends. It listens on options.Address, or on a free
// port if that is empty. Directories defaults to "/disk", which suits an in-memory options.FS.
func Start(t testing.TB, options storage.Options) *Node {
	t.Helper()
	return StartAtEndpoint(t, rpctest.Start(t, options.Address, nil), options)
}

// StartAtEndpoint is Start with an endpoint that the node takes over.
func StartAtEndpoint(t testing.TB, endpoint *rpctest.Endpoint, options storage.Options) *Node {
	t.Helper()
	options.Address, options.Server, options.BootID = endpoint.Address, endpoint.Server, object.NewRandomID()
	options.Clock, options.Logger = &clock.Local{}, slog.New(slog.DiscardHandler)
	if options.Directories == nil {
		options.Directories = []string{"/disk"}
	}
	if options.GetSettings == nil {
		options.GetSettings = func() *pb.Settings { return nil }
	}
	service, err := storage.Open(options)
	require.NoError(t, err)
	go service.Run(t.Context())
	node := &Node{Endpoint: endpoint, Service: service, Options: options}
	t.Cleanup(func() { node.Stop(t) })
	return node
}

// Stop closes the endpoint and the service. It may be called more than once.
func (n *Node) Stop(t testing.TB) {
	n.Close()
	require.NoError(t, n.Service.Close())
}

// OpenMember creates a member on one of the node's disks.
func (n *Node) OpenMember(t testing.TB, diskIndex int, volumeID uint64, slot int, isSealed bool) *pb.MemberID {
	t.Helper()
	disk := n.Service.ListDisks()[diskIndex]
	member := &pb.MemberID{DiskId: disk.DiskId, VolumeId: volumeID}
	request := &pb.OpenMemberRequest{Member: member, BootId: disk.BootId, Slot: uint32(slot), IsSealed: isSealed}
	_, err := rpc.OpenMember.Call(t.Context(), n.Client, n.Address, request)
	require.NoError(t, err)
	return member
}
