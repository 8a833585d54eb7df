// Package node assembles the components of one metadata, storage or gateway node. It holds no
// global state, so a test can run a whole cluster in one process.
//
// Components stop in the reverse of the order in which they start.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/admin/recovery"
	adminserver "github.com/rangestore/rangestore/internal/admin/server"
	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/keyring"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/membership"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/mountpoint"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/s3api"
	"github.com/rangestore/rangestore/internal/slownode"
	"github.com/rangestore/rangestore/internal/starvation"
	"github.com/rangestore/rangestore/internal/storage/witnessstore"
	"github.com/rangestore/rangestore/internal/witness"
)

// Options are the settings of every role.
type Options struct {
	Name          string
	FailureDomain string
	Version       string
	// ListenAddress is for internal traffic, and is empty on a gateway. AdvertisedAddress defaults to it.
	ListenAddress, AdvertisedAddress string
	// AdminAddress is empty for no admin listener.
	AdminAddress  string
	JoinAddresses []string
	AddressMap    map[string]string
	// Secret is the content of SecretFile at the start. If that path is set, the node follows a rotation of the secret.
	Secret     []byte
	SecretFile string
	// PreviousKeyring is that of a node that this process has closed, or nil. It supersedes Secret, which a rotation may have retired.
	PreviousKeyring *keyring.Keyring
	Clock           clock.Clock
	// Logger receives the audit records too, and must not block. LogMetrics are those of its destination.
	Logger     *slog.Logger
	LogMetrics []prometheus.Collector
	// MountGuard refuses the data directories whose disk is not mounted.
	MountGuard mountpoint.Guard
	// StopDelay gives load balancers time to see the failed readiness probe.
	StopDelay time.Duration
	// Canceled, if set, is closed to end a start that waits for the upgrade of other nodes.
	Canceled <-chan struct{}
	// Listen replaces net.Listen for TCP, and ChooseFault injects faults into outgoing requests. Both are for tests.
	Listen      func(address string) (net.Listener, error)
	ChooseFault func(address string, method rpc.MethodID) rpc.Fault
}

// Node is a running node.
type Node struct {
	options     Options
	role        pb.NodeRole
	bootID      uint64
	address     string
	adminURL    string
	credentials *rpc.Credentials
	keyring     *keyring.Keyring
	server      *rpc.Server
	client      *rpc.Client
	metadata    *metadataclient.Client
	member      *membership.Member
	slowNodes   *slownode.Monitor
	gateway     atomic.Pointer[gateway.Gateway] // nil on a metadata node
	s3Server    atomic.Pointer[s3api.Server]    // nil on a metadata node
	blobs       *archivestore.Client            // nil except on a metadata node
	meter       *starvation.Meter
	metrics     *prometheus.Registry
	admission   *admission.Metrics
	// witnessStore is nil except on a storage node.
	witnessStore atomic.Pointer[witnessstore.Store]
	// clusterKey and config are nil until the first configuration has arrived.
	clusterKey atomic.Pointer[clusterkey.Key]
	config     atomic.Pointer[pb.ClusterConfig]
	// storedContacts is what a contacts file held at the start.
	storedContacts atomic.Pointer[pb.Contacts]
	heartbeats     recovery.HeartbeatTable
	// S3Address is the address of the S3 listener, if the node has one.
	S3Address string

	isController  func() bool
	adminListener net.Listener
	failures      chan error
	// stopping is closed by DrainRequests.
	stopping chan struct{}
	// disableKeepAlive is nil without an S3 server.
	disableKeepAlive func()
	// drainSteps finish the work in progress; stopSteps release resources.
	drainSteps []func(context.Context) error
	stopSteps  []func() error
}

// startNode creates the components that all roles share, and calls startRole for the others.
func startNode(options Options, role pb.NodeRole, startRole func(*Node) error) (*Node, error) {
	n := &Node{options: options, role: role, bootID: object.NewRandomID(), metrics: prometheus.NewRegistry(), failures: make(chan error, 1),
		stopping: make(chan struct{}), isController: func() bool { return false }}
	n.admission = admission.NewMetrics()
	n.meter = starvation.NewMeter()
	n.metrics.MustRegister(n.admission, n.meter.NewCollector())
	n.metrics.MustRegister(options.LogMetrics...)
	n.startWorker(n.meter.Run)
	err := n.startTransport()
	if err == nil {
		err = startRole(n)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	n.startWorker(n.runKeyring)
	n.startAdminServer()
	options.Logger.Info("node started", "role", role.String(), "address", n.address, "s3_address", n.S3Address, "admin_url", n.adminURL, "version", options.Version)
	return n, nil
}

func (n *Node) startTransport() (err error) {
	options := n.options
	if n.credentials, err = rpc.NewCredentials(options.Secret); err != nil {
		return err
	}
	if options.PreviousKeyring != nil {
		if err := n.credentials.SetSecrets(options.PreviousKeyring.GetSecret()); err != nil {
			return err
		}
	}
	if options.ListenAddress != "" {
		listener, err := n.openListener("internal traffic", options.ListenAddress)
		if err != nil {
			return err
		}
		if options.AdvertisedAddress == "" && listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
			return fmt.Errorf("listen address %q names no host, so --advertise is required", options.ListenAddress)
		}
		n.address = cmp.Or(options.AdvertisedAddress, options.ListenAddress)
		n.server = rpc.NewServer(n.address, n.credentials, options.Logger)
		n.server.Meter = n.meter
		recovery.AnnounceStartup(n.server, n.address)
		announceRelease(n.server)
		n.server.Start(listener)
		n.closeOnStop(n.server.Close)
	}
	if options.AdminAddress != "" {
		if n.adminListener, err = n.openListener("the admin pages", options.AdminAddress); err != nil {
			return err
		}
		host, port, _ := net.SplitHostPort(n.adminListener.Addr().String())
		if net.ParseIP(host).IsUnspecified() {
			advertisedHost, _, _ := net.SplitHostPort(n.address)
			host = cmp.Or(advertisedHost, host)
		}
		n.adminURL = "http://" + net.JoinHostPort(host, port)
	}
	n.client = rpc.NewClient(rpc.ClientOptions{Credentials: n.credentials, LocalServer: n.server, AddressMap: options.AddressMap,
		Meter: n.meter, ChooseFault: options.ChooseFault})
	n.closeOnStop(n.client.Close)
	n.metadata = metadataclient.New(n.client, options.JoinAddresses)
	n.slowNodes = slownode.NewMonitor(n.client, n.server, n.address, n.bootID)
	n.slowNodes.AddListener(n.metadata.SetExclusions)
	n.keyring = keyring.New(keyring.Options{Credentials: n.credentials, SecretFile: options.SecretFile, Client: n.client,
		JoinAddresses: options.JoinAddresses, Logger: options.Logger, Predecessor: options.PreviousKeyring})
	if n.server != nil {
		n.keyring.ServeKeys(n.server)
		n.metadata.ServeContacts(n.server)
	}
	return nil
}

func (n *Node) openListener(purpose, address string) (net.Listener, error) {
	listen := n.options.Listen
	if listen == nil {
		listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	listener, err := listen(address)
	if err != nil {
		return nil, fmt.Errorf("listen for %s: %w", purpose, err)
	}
	n.closeOnStop(func() { _ = listener.Close() })
	return listener, nil
}

// joinCluster creates n.member. addToReport sets the role's fields of each heartbeat, and storeClusterID
// writes the cluster ID to the node's disks.
func (n *Node) joinCluster(options membership.Options, addToReport func(*pb.NodeReport), storeClusterID func(uint64) error) {
	options.Metadata, options.Clock, options.Logger = n.metadata, n.options.Clock, n.options.Logger
	options.OnContacts, options.Meter = n.metadata.SetContacts, n.meter
	onResponse := options.OnResponse
	options.OnResponse = func(response *pb.HeartbeatResponse, roundTrip time.Duration) {
		// A recovery raises the version of the configuration to its epoch.
		n.metadata.SetRebuildEpoch(witness.GetRebuildEpoch(response.Config.GetVersion()))
		n.slowNodes.HandleResponse(response, roundTrip)
		if onResponse != nil {
			onResponse(response, roundTrip)
		}
	}
	options.Report = func() *pb.NodeReport {
		report := &pb.NodeReport{Name: n.options.Name, Role: n.role, Address: n.address, AdminUrl: n.adminURL,
			FailureDomain: n.options.FailureDomain, BootId: n.bootID, Version: n.options.Version, Traffic: n.s3Server.Load().MakeTrafficReport(),
			MaxClusterVersion: clusterversion.Latest, Latency: n.slowNodes.MakeReport(), Secret: n.keyring.MakeReport()}
		report.ForeignClusters = n.credentials.ListForeignClusters(adminserver.MaxForeignContactAge)
		if objects := n.gateway.Load(); objects != nil {
			report.OldestWriteUptimeUs = objects.GetOldestWriteUptime()
		}
		select {
		case <-n.stopping:
			report.IsStopping = true
		default:
		}
		addToReport(report)
		n.describeStoredKey(report.Secret)
		return report
	}
	options.OnClusterID = func(id uint64) error {
		if err := storeClusterID(id); err != nil {
			// After a transient error the next heartbeat repeats the call.
			if diskerror.ClassifyError(err) != diskerror.Transient {
				n.reportFailure(err)
			}
			return err
		}
		n.credentials.SetClusterID(id)
		return nil
	}
	onConfig := options.OnConfig
	options.OnConfig = func(config *pb.ClusterConfig) {
		if err := clusterversion.CheckServing(config.ClusterVersion); err != nil {
			n.reportFailure(err)
		} else if err := n.acceptClusterKey(config); err != nil {
			n.reportFailure(err)
		} else if n.metadata.SetClusterVersion(config.ClusterVersion); onConfig != nil {
			onConfig(config)
		}
	}
	options.IssuesDates = n.role != pb.NodeRole_NODE_ROLE_METADATA
	n.member = membership.New(options)
	n.metadata.SetAnswerCheck(func(key keys.RangeKey, generation uint64, needsLease bool) error {
		if store := n.witnessStore.Load(); store != nil && needsLease {
			if err := store.CheckAnswer(key, generation); err != nil {
				return err
			}
		}
		// A metadata node has no gateway.
		return n.member.CheckAnswer(key, generation, needsLease && n.role != pb.NodeRole_NODE_ROLE_METADATA)
	})
	n.metrics.MustRegister(n.member.ListCollectors()...)
}

func (n *Node) acceptClusterKey(config *pb.ClusterConfig) error {
	key, err := n.keyring.AcceptKey(config.WrappedClusterKey)
	if err == nil {
		n.clusterKey.Store(key)
		n.config.Store(config)
	}
	return err
}

func (n *Node) startAdminServer() {
	if n.adminListener == nil {
		return
	}
	server := adminserver.NewServer(adminserver.Options{NodeName: n.options.Name, Credentials: n.credentials,
		Metadata: n.metadata, Member: n.member, Transport: n.client, IsReady: n.isReady, Stopping: n.stopping, JoinAddresses: n.options.JoinAddresses,
		AwaitsWitnessSet: n.awaitsWitnessSet, IsController: n.isController, S3Metrics: n.metrics, Logger: n.options.Logger})
	go func() { _ = server.Serve(n.adminListener) }()
	n.stopSteps = append(n.stopSteps, server.Close)
}

// isReady is false on a storage node with a slow network, and on a node that cannot reach a range's leader, so that
// load balancers send its clients elsewhere.
func (n *Node) isReady() bool {
	return n.member.IsReady() && !n.slowNodes.IsLeaderUnreachable() && (n.role != pb.NodeRole_NODE_ROLE_STORAGE || !n.slowNodes.HasSlowNetwork())
}

func (n *Node) closeOnStop(closeComponent func()) {
	n.stopSteps = append(n.stopSteps, func() error { closeComponent(); return nil })
}

// startWorker runs a background loop until the node stops.
func (n *Node) startWorker(run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		run(ctx)
	}()
	n.closeOnStop(func() { cancel(); <-finished })
}

func (n *Node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default:
	}
}

// GetBootID returns the random ID by which the node's heartbeats identify this start.
func (n *Node) GetBootID() uint64 { return n.bootID }

// GetFailure returns a channel that receives the first error after which the node cannot continue.
func (n *Node) GetFailure() <-chan error { return n.failures }

// DrainRequests fails the readiness probe, serves for Options.StopDelay, finishes the S3 requests in progress
// and hands over leadership. Close must follow.
func (n *Node) DrainRequests(ctx context.Context) (err error) {
	// A TCP load balancer cannot move an established connection.
	if n.disableKeepAlive != nil {
		n.disableKeepAlive()
	}
	close(n.stopping)
	n.member.SendHeartbeatSoon()
	time.Sleep(n.options.StopDelay)
	for _, step := range slices.Backward(n.drainSteps) {
		err = errors.Join(err, step(ctx))
	}
	return err
}

// Close stops the node at once.
func (n *Node) Close() (err error) {
	for _, step := range slices.Backward(n.stopSteps) {
		err = errors.Join(err, step())
	}
	n.stopSteps = nil
	return err
}
