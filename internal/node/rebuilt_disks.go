package node

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// rebuiltQueryTimeout is short, because the directory is not probed meanwhile.
const rebuiltQueryTimeout = 2 * time.Second

// isDiskRebuilt implements storage.Options.IsDiskRebuilt.
func (n *Node) isDiskRebuilt(ctx context.Context, directory string) bool {
	if n.member.GetClusterVersion() < clusterversion.Version5 || n.member.CheckTierLease() != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, rebuiltQueryTimeout)
	defer cancel()
	query := &pb.VolumeControlRequest_IsDiskRebuilt{IsDiskRebuilt: &pb.FailedDirectory{Address: n.address, Path: directory}}
	response, err := n.metadata.CallController(ctx, &pb.ControlRequest{
		Operation: &pb.ControlRequest_Volume{Volume: &pb.VolumeControlRequest{Operation: query}}})
	return err == nil && response.Volume.GetIsDiskRebuilt()
}
