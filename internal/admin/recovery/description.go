package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/metadata"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// maxHeartbeatAge is how long a HeartbeatTable lists a node.
const maxHeartbeatAge = time.Minute

var (
	describeNode  = rpc.NewMethod[pb.Empty, pb.NodeDescription](161, rpc.LaneBackground)
	claimRecovery = rpc.NewMethod[pb.CopyClaim, pb.CopyClaimResult](162, rpc.LaneCommand)
)

// AnnounceStartup makes RecoverRanges wait for the node's call of RegisterDescription.
func AnnounceStartup(server *rpc.Server, address string) {
	describeNode.Handle(server, func(context.Context, *pb.Empty) (*pb.NodeDescription, error) {
		return nil, object.NewError(object.SlowDown, "node %s is still starting", address)
	})
}

// RegisterDescription makes a node of either tier describe itself to RecoverRanges, and grant its lease to one run at a time.
func RegisterDescription(server *rpc.Server, describe func() *pb.NodeDescription) {
	var claims metadata.ClaimTable
	claimRecovery.Handle(server, func(_ context.Context, claim *pb.CopyClaim) (*pb.CopyClaimResult, error) {
		return claims.UpdateClaim(nil, claim), nil
	})
	describeNode.Handle(server, func(context.Context, *pb.Empty) (*pb.NodeDescription, error) { return describe(), nil })
}

// HeartbeatTable holds the storage nodes whose heartbeats have found no controller on this metadata node. An erased node knows
// no others. The zero value is ready.
type HeartbeatTable struct {
	mutex     sync.Mutex
	byAddress map[string]heartbeatEntry
}

type heartbeatEntry struct {
	name       string
	receivedAt time.Time
}

// RecordHeartbeat ignores nil, and the heartbeats of other roles.
func (t *HeartbeatTable) RecordHeartbeat(heartbeat *pb.Heartbeat) {
	if heartbeat.GetNode().GetRole() != pb.NodeRole_NODE_ROLE_STORAGE {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byAddress == nil {
		t.byAddress = map[string]heartbeatEntry{}
	}
	t.byAddress[heartbeat.Node.Address] = heartbeatEntry{heartbeat.Node.Name, time.Now()}
}

// ListNodes returns the nodes of the last maxHeartbeatAge, in address order.
func (t *HeartbeatTable) ListNodes() (nodes []*pb.NamedAddress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.byAddress, func(_ string, entry heartbeatEntry) bool { return time.Since(entry.receivedAt) > maxHeartbeatAge })
	for _, address := range slices.Sorted(maps.Keys(t.byAddress)) {
		nodes = append(nodes, &pb.NamedAddress{Name: t.byAddress[address].name, Address: address})
	}
	return nodes
}
