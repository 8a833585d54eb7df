package node

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/admin/verify"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/storage/witnessstore"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// StorageOptions are the settings of a storage node.
type StorageOptions struct {
	// Directories has one entry per disk.
	Directories []string
	// StateDirectories and FallbackStateDirectories are the candidates for the witness state; see witnessstore.Options.
	StateDirectories, FallbackStateDirectories []string
	// FS is nil for the operating system's file system.
	FS volumefile.FS
}

// StartStorage starts a storage node with its gateway.
func StartStorage(options Options, storageOptions StorageOptions, gatewayOptions GatewayOptions) (*Node, error) {
	return startNode(options, pb.NodeRole_NODE_ROLE_STORAGE, func(n *Node) error { return n.startStorage(storageOptions, gatewayOptions) })
}

func (o StorageOptions) getContactsFile(directory string) contactsFile {
	return storageContactsFile{cmp.Or[volumefile.FS](o.FS, volumefile.OSFS{}), directory}
}

func (n *Node) startStorage(options StorageOptions, gatewayOptions GatewayOptions) error {
	if err := checkAccessLogPath(gatewayOptions.AccessLogFile, options.Directories); err != nil {
		return err
	}
	var service *storage.Service
	peers := &witnessPeers{node: n}
	checkDisks := func(registered []*pb.DiskReport) error {
		err := service.CheckRegisteredMounts(registered)
		if err != nil {
			n.reportFailure(err)
		}
		return err
	}
	applyConfig := func(config *pb.ClusterConfig) {
		service.SetClusterKey(n.keyring.GetWrappedKey())
		service.SetClusterVersion(config.ClusterVersion)
	}
	n.joinCluster(membership.Options{CheckDisks: checkDisks, OnConfig: applyConfig},
		func(report *pb.NodeReport) {
			report.Disks, report.Secret.HasSupersededKey = service.ListDisks(), !service.IsClusterKeySaved()
			if store := n.witnessStore.Load(); store != nil {
				store.DescribeWitness(report)
			}
		},
		func(id uint64) error {
			if !peers.claimCluster(id) {
				return fmt.Errorf("the node has loaded the witness state of another cluster than %016x; correct --join, or restart it", id)
			}
			return service.SetClusterID(id)
		})
	service, err := storage.Open(storage.Options{Directories: options.Directories, FS: options.FS, Address: n.address, Server: n.server,
		MountGuard: n.options.MountGuard, BootID: n.bootID, Clock: n.options.Clock, GetSettings: n.member.GetSettings, Logger: n.options.Logger,

		IsDiskSlow: n.slowNodes.HasSlowDisk, Meter: n.meter, Admission: n.admission,
		BeforeMigration: n.approveDiskMigration,
		IsDiskRebuilt:   n.isDiskRebuilt, StateDirectories: slices.Concat(options.StateDirectories, options.FallbackStateDirectories),
		CheckClusterKey: func(directory string, wrapped []byte) error {
			return n.checkStoredKey(wrapped, options.getContactsFile(directory))
		}})
	if err != nil {
		return err
	}
	n.stopSteps = append(n.stopSteps, service.Close)
	n.metrics.MustRegister(service.GetMetrics())
	// No handler may outlive the service.
	n.closeOnStop(n.server.Close)
	n.credentials.SetClusterID(service.GetClusterID())
	volumes := n.startVolumeClient(n.address, gatewayOptions.CacheSize)
	repairer := repair.New(repair.Options{Server: n.server, Client: n.client, Metadata: n.metadata.RequireMajority(), Volumes: volumes,
		Cluster: n.member, CheckDisk: service.CheckDisk, GetKey: n.clusterKey.Load, CheckTierLease: n.member.CheckTierLease, Logger: n.options.Logger,
	})
	n.startWorker(service.Run)
	witnessStore := witnessstore.New(witnessstore.Options{Server: n.server, FS: options.FS, Directories: options.StateDirectories,
		FallbackDirectories: options.FallbackStateDirectories, Peers: peers,
		Address: n.address, Disks: service, GetKey: n.keyring.GetKey, ReloadKey: service.ReloadClusterKey, GetContacts: n.getLastContacts,
		GetClusterVersion: n.member.GetClusterVersion, GetTierLease: n.member.GetTierLease, Logger: n.options.Logger})
	n.witnessStore.Store(witnessStore)
	n.startWorker(witnessStore.Run)
	n.startWorker(n.member.Run)
	n.startContactExchange(locateNoReplica)
	for _, directory := range options.Directories {
		n.startContactsFile(options.getContactsFile(directory))
	}
	n.startWorker(repairer.Run)
	n.closeOnStop(verify.RegisterChecker(n.server, verify.CheckerOptions{Transport: n.client, Metadata: n.metadata, GetKey: n.clusterKey.Load}))
	return n.startS3Server(gatewayOptions, volumes)
}

// awaitsWitnessSet is false for a leaving node, which the set omits.
func (n *Node) awaitsWitnessSet() bool {
	store, state := n.witnessStore.Load(), n.member.GetState()
	isLeaving := state == pb.NodeState_NODE_STATE_DECOMMISSIONING || state == pb.NodeState_NODE_STATE_DECOMMISSIONED
	return store != nil && !isLeaving && store.AwaitsAdmission()
}
