package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	releaseProbeTimeout  = 2 * time.Second
	releaseProbeInterval = 100 * time.Millisecond
	// statusProbeTimeout exceeds the election that follows the stop of the controller's node.
	statusProbeTimeout = 3 * time.Second
	upgradeLogInterval = 10 * time.Second
)

// confirmRelease succeeds from the start of a node. The releases before cluster version 5 answer it with an error.
var confirmRelease = rpc.NewMethod[pb.Empty, pb.Empty](163, rpc.LaneBackground)

func announceRelease(server *rpc.Server) {
	confirmRelease.Handle(server, func(context.Context, *pb.Empty) (*pb.Empty, error) { return &pb.Empty{}, nil })
}

// approveDiskMigration precedes the first write to storage disks from before clusterversion.MinServing.
func (n *Node) approveDiskMigration(isFormat1 bool) error {
	if isFormat1 {
		return n.waitForUpgrade(nil)
	}
	return n.checkRunningRelease()
}

// approveStoreMigration precedes the opening of a metadata store. Only the first release writes no contacts file.
func (n *Node) approveStoreMigration(file contactsFile) error {
	if contacts, err := loadContacts(file); err == nil && contacts.ClusterVersion < clusterversion.MinServing {
		return n.checkRunningRelease()
	}
	return nil
}

// checkRunningRelease fails if an earlier release serves the cluster below clusterversion.MinServing. Without a
// controller no release serves, and the cluster may need this node to elect one. Should an older one take over later,
// its first configuration ends this node.
func (n *Node) checkRunningRelease() error {
	if !n.hasEarlierJoinNode() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusProbeTimeout)
	defer cancel()
	if status, err := admin.GetStatus(ctx, n.metadata); err == nil {
		return status.CheckRelease()
	}
	return nil
}

// hasEarlierJoinNode reports whether a join node runs a release from before cluster version 5. None does after a full stop.
func (n *Node) hasEarlierJoinNode() bool {
	ctx, cancel := context.WithTimeout(context.Background(), releaseProbeTimeout)
	defer cancel()
	var isFound atomic.Bool
	var probes sync.WaitGroup
	for _, address := range n.options.JoinAddresses {
		probes.Go(func() {
			_, err := confirmRelease.Call(ctx, n.client, address, &pb.Empty{})
			if err != nil && !errors.Is(err, rpc.ErrUnreachable) && ctx.Err() == nil {
				isFound.Store(true)
			}
		})
	}
	probes.Wait()
	return isFound.Load()
}

// waitForUpgrade precedes the irreversible migration from format 1. It returns once the upgrade has evidently begun: no
// metadata node among the join nodes and peerAddresses runs the first release, and one, if there is any, runs a later one.
func (n *Node) waitForUpgrade(peerAddresses []string) error {
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(peerAddresses, n.options.JoinAddresses))))
	addresses = slices.DeleteFunc(addresses, func(address string) bool {
		return address == n.address || address == n.options.ListenAddress
	})
	for loggedAt := (time.Time{}); len(addresses) > 0; {
		outdated, upgradedCount := n.probeReleases(addresses)
		if len(outdated) == 0 && upgradedCount > 0 {
			break
		}
		if time.Since(loggedAt) > upgradeLogInterval {
			loggedAt = time.Now()
			n.options.Logger.Warn("the data has format 1, and is migrated once the metadata nodes run this release; "+
				"stop all nodes, start them with this release, and run `rangestore upgrade finalize`; "+
				"or start this node with the first release again", "metadata_nodes", addresses, "on_first_release", outdated)
		}
		select {
		case <-n.options.Canceled:
			return context.Canceled
		case <-time.After(releaseProbeInterval):
		}
	}
	return nil
}

// probeReleases returns the addresses that run the first release, and the number of those that run a later one.
func (n *Node) probeReleases(addresses []string) (outdated []string, upgradedCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), releaseProbeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, address := range addresses {
		probes.Go(func() {
			isFirst, err := n.client.IsFirstRelease(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			if isFirst {
				outdated = append(outdated, address)
			} else if err == nil {
				upgradedCount++
			}
		})
	}
	probes.Wait()
	return outdated, upgradedCount
}
