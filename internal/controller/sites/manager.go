// Package sites runs the links and imports of the cluster: one agent for each linked bucket, and one exchange of states for each peer.
// Package site describes what a secondary does.
//
// # Roles
//
// Every transition is a compare-and-set of the bucket's link, which is published once all ranges of the bucket apply it.
//
//	primary   -> secondary  demote. Its feed stays readable, and any cut after the publication is final.
//	primary   -> fenced     The peer has a higher epoch.
//	fenced    -> secondary  demote. It adopts the peer's epoch, and scans.
//	secondary -> promoting  promote, after the peer's final cut; or promote --force, also from fenced.
//	promoting -> secondary  The bucket has become incomplete before it has taken its epoch, and the request does not accept that.
//	promoting -> primary    The agent has finished the released pages, dropped the others, and put the diverged versions
//	                        into its own feed.
//
// # Imports
//
// An import has an agent too. Its phase is part of the link, and changes by the same compare-and-set.
//
//	copying   -> finishing  finish. A pass that begins now is final.
//	finishing -> copying    finish --abort, or that pass has skipped a version, and the request does not accept that.
//	finishing -> promoting  It has ended, and is archived. The bucket takes epoch 1.
//	promoting -> rereading  The phase is archived, so no recovery brings the passes back. The bucket accepts writes.
//	rereading -> finished   The reread has ended and is archived, or finish --skip-reread.
//	copying, finishing -> canceling -> canceled   cancel. It promotes without a final pass or a reread.
//
// Invariants:
//
//  1. One site has the even epochs and the other the odd ones, and an epoch is archived before it is used. So no version ID
//     names two contents.
//  2. A former primary continues without a scan only after a planned promotion that has followed its own last demotion.
//  3. No epoch of a peer is adopted that would leave none for a promotion, and without a command at this site, a peer uses up
//     at most maxEpochLead epochs.
//  4. Only an operator at this site lowers the delete delay, or raises the maximum retention of a secondary.
package sites

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/fetch"
	"github.com/rangestore/rangestore/internal/site/peer"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	refreshInterval           = 250 * time.Millisecond
	maxLinkChangeAttemptCount = 3
)

// Term is the part of *term.Term that this package uses.
type Term interface {
	ConfirmState(ctx context.Context) (*term.State, error)
	GetContext() context.Context
	GetState() *term.State
	LogAudit(message string, attributes ...any)
	ProposeCommand(command *pb.SystemCommand) (*pb.SystemResult, error)
	ReadView(read func(statemachine.View) error) error
	SleepFor(duration time.Duration) bool
	StartTask(task func())
}

// Metadata is the part of *metadataclient.Client that this package uses.
type Metadata interface {
	site.Ranges
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// Options holds the dependencies of a Manager.
type Options struct {
	Term                Term
	Logger              *slog.Logger
	Metadata            Metadata
	Client              *rpc.Client
	GetKey              func() *clusterkey.Key
	GetTime             func() *pb.CommandTime
	ListStorageNodes    func() []*pb.NodeStatus
	WaitForDistribution func(ctx context.Context, configVersion uint64)
}

// Manager runs the links during one term.
type Manager struct {
	Options
	directory  *peer.Directory
	dispatcher *fetch.Dispatcher
	// Each has maxRunningPassCount.
	passSlots, finalPassSlots *semaphore.Weighted

	// configMutex serializes the changes of the site configuration.
	configMutex sync.Mutex

	// refreshMutex serializes the reads of the buckets. These fields are from the last of them.
	refreshMutex                   sync.Mutex
	linkChangeCount, configVersion uint64

	mutex sync.Mutex
	// These two are replaced, and never modified.
	agents, importAgents map[string]*agent
	contacts             map[string]*contact
	scanSlots            map[scanClass]*semaphore.Weighted
}

// New returns the Manager of one term.
func New(options Options) *Manager {
	m := &Manager{
		Options: options, dispatcher: fetch.NewDispatcher(options.Client), contacts: map[string]*contact{},
		passSlots: semaphore.NewWeighted(maxRunningPassCount), finalPassSlots: semaphore.NewWeighted(maxRunningPassCount),
		scanSlots: map[scanClass]*semaphore.Weighted{},
	}
	m.directory = &peer.Directory{GetConfig: m.getSiteConfig, GetKey: options.GetKey}
	return m
}

func (m *Manager) getSiteConfig() *pb.SiteConfig { return m.Term.GetState().Config.GetSites() }

func (m *Manager) hasClusterVersion(version clusterversion.Version) bool {
	return m.Term.GetState().Config.GetClusterVersion() >= version
}

func (m *Manager) getRecoveryNumber() uint64 {
	return object.GetRecoveryNumber(m.Term.GetState().Config.GetVersion())
}

// Run follows the linked buckets until the term ends. It does nothing in a cluster that has never had a peer.
func (m *Manager) Run() {
	defer m.directory.Close()
	m.Term.StartTask(m.runAccessChecks)
	for isRunning := true; isRunning; isRunning = m.Term.SleepFor(refreshInterval) {
		state := m.Term.GetState()
		if state.LinkChangeCount > 0 || state.Config.GetSites() != nil {
			m.refreshNodes()
		}
		if err := m.refreshAgents(state); err != nil && m.Term.GetContext().Err() == nil {
			m.Logger.Warn("reading the linked buckets failed, and will be repeated", "error", err)
		}
	}
}

func (m *Manager) refreshNodes() {
	var addresses []string
	for _, node := range m.ListStorageNodes() {
		if node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED {
			addresses = append(addresses, node.Report.Address)
		}
	}
	m.dispatcher.SetNodes(addresses)
}

// confirmAgents makes the agents reflect every change that has been published.
func (m *Manager) confirmAgents(ctx context.Context) error {
	state, err := m.Term.ConfirmState(ctx)
	if err != nil {
		return err
	}
	return m.refreshAgents(state)
}

func (m *Manager) refreshAgents(state *term.State) error {
	if state.LinkChangeCount == 0 {
		return nil
	}
	m.refreshMutex.Lock()
	defer m.refreshMutex.Unlock()
	if state.LinkChangeCount <= m.linkChangeCount && state.Config.Version <= m.configVersion {
		return nil
	}
	var buckets []*pb.Bucket
	if err := m.Term.ReadView(func(view statemachine.View) (err error) {
		buckets, err = systemstate.ReadBuckets(view)
		return err
	}); err != nil {
		return err
	}
	m.linkChangeCount, m.configVersion = max(m.linkChangeCount, state.LinkChangeCount), max(m.configVersion, state.Config.Version)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.agents, m.importAgents = m.replaceAgents(m.agents, buckets, false), m.replaceAgents(m.importAgents, buckets, true)
	return nil
}

// replaceAgents returns the agents of the links among buckets, or of the imports, and stops the others of previous.
func (m *Manager) replaceAgents(previous map[string]*agent, buckets []*pb.Bucket, runsImports bool) map[string]*agent {
	agents := map[string]*agent{}
	for _, bucket := range buckets {
		link := bucket.Config.Link
		if runsImports && link.GetImport() == nil || !runsImports && !object.HasPeer(link) {
			continue
		}
		a := previous[bucket.Name]
		if a == nil || a.bucketID != bucket.Id {
			a = &agent{manager: m, bucketID: bucket.Id, monitor: site.NewMonitor(), runsImport: runsImports}
		}
		agents[bucket.Name] = a
		a.setAssignment(assignment{bucket, peer.FindPeer(m.getSiteConfig(), link.Peer), m.getRecoveryNumber(), m.Term.GetState().Config.GetClusterVersion()})
		if !runsImports && m.contacts[link.Peer] == nil {
			m.contacts[link.Peer] = m.loadContact(link.Peer)
			m.Term.StartTask(func() { m.runExchanges(link.Peer) })
		}
	}
	for name, a := range previous {
		if agents[name] != a {
			a.stopRun()
		}
	}
	return agents
}

// findAgent returns nil unless the bucket is linked.
func (m *Manager) findAgent(bucket string) *agent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.agents[bucket]
}

// findAgentByID returns nil unless the bucket with bucketID is linked.
func (m *Manager) findAgentByID(bucketID uint64) *agent {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, a := range m.agents {
		if a.bucketID == bucketID {
			return a
		}
	}
	return nil
}

// listAgents returns the agents in the order of their buckets.
func (m *Manager) listAgents() (agents []*agent) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.agents)) {
		agents = append(agents, m.agents[name])
	}
	return agents
}

// listPeerAgents is listAgents for the buckets that are linked to one peer.
func (m *Manager) listPeerAgents(peerName string) []*agent {
	return slices.DeleteFunc(m.listAgents(), func(a *agent) bool { return a.getAssignment().getLink().Peer != peerName })
}

// HandleRequest serves an operator, or a peer that a gateway has authenticated.
func (m *Manager) HandleRequest(ctx context.Context, request *pb.SiteRequest) (response *pb.SiteResponse, err error) {
	if !m.hasClusterVersion(clusterversion.Version5) {
		return nil, object.NewError(object.InvalidRequest, "a second site or an import needs cluster version %d; run `rangestore upgrade finalize`", clusterversion.Version5)
	}
	if err := m.confirmAgents(ctx); err != nil {
		return nil, err
	}
	response = &pb.SiteResponse{}
	switch operation := request.Operation.(type) {
	case *pb.SiteRequest_InvitePeer:
		response.Invitation, err = m.invitePeer(ctx, request.Peer, operation.InvitePeer)
	case *pb.SiteRequest_AddPeer:
		err = m.addPeer(ctx, operation.AddPeer)
	case *pb.SiteRequest_SetPeer:
		err = m.setPeer(ctx, request.Peer, operation.SetPeer)
	case *pb.SiteRequest_RemovePeer:
		err = m.removePeer(ctx, request.Peer)
	case *pb.SiteRequest_Forward:
		response.PeerResponse, err = m.answerPeer(ctx, request.Peer, operation.Forward)
	case *pb.SiteRequest_GetStatus:
		response, err = m.getStatus(request.Bucket, request.BucketId)
	case *pb.SiteRequest_Import:
		response.Imports, err = m.handleImportRequest(ctx, request.Bucket, operation.Import)
	case *pb.SiteRequest_Replicate:
		err = m.replicateBucket(ctx, request.Bucket, request.Peer)
	default:
		// The agent changes the link too.
		for range maxLinkChangeAttemptCount {
			if response, err = m.changeLinkedBucket(ctx, request); !errors.Is(err, object.Conflict) {
				break
			}
		}
	}
	return response, err
}
