package server

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// MaxForeignContactAge is how long a member of a cluster reports its contact with another cluster.
const MaxForeignContactAge = time.Minute

// Store is the part of a metadata node's replica store that its local status describes.
type Store interface {
	GetIdentity() *pb.StoreIdentity
	ListReplicas() []*pb.RangeReport
	ListAwaitedWitnesses() []string
	GetNewestQuarantine() string
}

// LocalStatusOptions are the parts of a metadata node that its local status describes.
type LocalStatusOptions struct {
	Server             *rpc.Server
	Credentials        *rpc.Credentials
	Metadata           *metadataclient.Client
	NodeName           string
	Store              Store
	GetBootBlockReason func() pb.BootBlockReason
}

// RegisterLocalStatus makes a metadata node describe itself, which it can do without a quorum.
func RegisterLocalStatus(options LocalStatusOptions) {
	startedAt := time.Now()
	admin.GetLocalStatus.Handle(options.Server, func(context.Context, *pb.Empty) (*pb.LocalStatus, error) {
		identity, peers := options.Store.GetIdentity(), metadataclient.ListAddresses(options.Metadata.GetContacts())
		status := &pb.LocalStatus{Name: options.NodeName, Address: identity.Address, IsInitialized: identity.ClusterId != 0,
			StoreId: identity.StoreId, UptimeUs: time.Since(startedAt).Microseconds()}
		status.ForeignClusters = options.listForeignClusters(status.IsInitialized)
		reports := options.Store.ListReplicas()
		for _, report := range reports {
			descriptor := report.Location.Range
			status.ReplicaCount++
			if report.Location.LeaderStoreId == identity.StoreId {
				status.LeaderCount++
			}
			if report.IsRecovering {
				status.RecoveringCount++
			}
			for _, replica := range descriptor.Replicas {
				peers = append(peers, replica.Address)
			}
			status.Replicas = append(status.Replicas, &pb.RangeReport{IsRecovering: report.IsRecovering, Suspension: report.Suspension,
				Location: &pb.RangeLocation{Range: descriptor}})
		}
		status.SuspendedCounts, status.BootBlockReason = admin.CountSuspensions(reports), options.GetBootBlockReason()
		if len(reports) == 0 {
			status.QuarantinePath = options.Store.GetNewestQuarantine()
		}
		status.AwaitedWitnessAddresses = options.Store.ListAwaitedWitnesses()
		status.PeerAddresses = slices.Compact(slices.Sorted(slices.Values(peers)))
		return status, nil
	})
}

func (o *LocalStatusOptions) listForeignClusters(isInitialized bool) []*pb.ForeignCluster {
	if isInitialized {
		return o.Credentials.ListForeignClusters(MaxForeignContactAge)
	}
	clusters := o.Credentials.ListForeignClusters(math.MaxInt64)
	// The contacts file outlives a store that was quarantined or deleted.
	if contacts := o.Metadata.GetContacts(); len(clusters) == 0 && contacts.GetClusterId() != 0 {
		clusters = append(clusters, &pb.ForeignCluster{ClusterId: contacts.ClusterId, Peers: metadataclient.ListAddresses(contacts)})
	}
	return clusters
}
