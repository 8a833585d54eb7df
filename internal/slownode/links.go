package slownode

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// linkTimeout is how long a metadata node may leave probes unanswered before a storage node or gateway reports it.
	linkTimeout = 2 * time.Second
	// linkConfirmationTime is how long such reports must last while both nodes send heartbeats. It covers the return of a
	// metadata node, and the transfer of its leaderships.
	linkConfirmationTime = 3 * time.Second
)

// link is the state of the probes from a storage node or gateway to a metadata node.
type link struct {
	isInFlight bool
	// unansweredSince is the start of the first probe after the last answer, or zero.
	unansweredSince time.Time
}

// ProbeLinks probes the metadata nodes at addresses, and forgets all others. It does not block.
func (m *Monitor) ProbeLinks(addresses []string) {
	m.mutex.Lock()
	maps.DeleteFunc(m.links, func(address string, _ *link) bool { return !slices.Contains(addresses, address) })
	idleLinks := map[string]*link{}
	for _, address := range addresses {
		if m.links[address] == nil {
			m.links[address] = &link{}
		}
		l := m.links[address]
		if l.unansweredSince.IsZero() {
			l.unansweredSince = time.Now()
		}
		if !l.isInFlight {
			l.isInFlight, idleLinks[address] = true, l
		}
	}
	m.mutex.Unlock()
	for address, l := range idleLinks {
		methodProbe.Start(m.client, address, &pb.Empty{}, buffer.Slice{}, func(_ *pb.ProbeResponse, _ buffer.Slice, err error) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			// A refusal under overload is an answer too.
			if l.isInFlight = false; !errors.Is(err, rpc.ErrUnreachable) {
				l.unansweredSince = time.Time{}
			}
		})
	}
}

// listUnreachableAddresses requires the mutex.
func (m *Monitor) listUnreachableAddresses(now time.Time) []string {
	addresses := m.client.ListStalledAddresses()
	for address, l := range m.links {
		if !l.unansweredSince.IsZero() && now.Sub(l.unansweredSince) >= linkTimeout && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// IsLeaderUnreachable reports whether the controller has found that this node cannot reach the leader of a range, and that another can replace it.
func (m *Monitor) IsLeaderUnreachable() bool { return m.isLeaderUnreachable.Load() }

// LinkStatus is the immutable result of one evaluation. Its maps are keyed by node name.
type LinkStatus struct {
	// CutClientNames has the storage nodes and gateways that cannot reach a node, in order. A storage node needs minObserverCount of
	// them, because one whose own link has failed reports all others.
	CutClientNames map[string][]string
	// IsLeaderUnreachable has those that cannot reach a leader, unless all of their role cannot: they still serve the other ranges.
	IsLeaderUnreachable map[string]bool
}

type linkNames struct{ client, target string }

// LinkDetector finds the failed links between nodes that send heartbeats. Its zero value is ready. It is not safe for concurrent use.
type LinkDetector struct{ reportedSince map[linkNames]time.Duration }

// EvaluateLinks takes one sample of every registered node. now is a monotonic time.
func (d *LinkDetector) EvaluateLinks(statuses []*pb.NodeStatus, now time.Duration) *LinkStatus {
	var clients []*pb.NodeReport
	targets := map[string]*pb.NodeReport{}
	for _, status := range statuses {
		switch report := status.Report; {
		case !status.HasReported || status.SilenceUs > maxSilence.Microseconds() || report.IsStopping || status.State == pb.NodeState_NODE_STATE_DECOMMISSIONED:
		case report.Role == pb.NodeRole_NODE_ROLE_METADATA:
			targets[report.Address] = report
		case report.Role == pb.NodeRole_NODE_ROLE_STORAGE:
			targets[report.Address], clients = report, append(clients, report)
		default:
			clients = append(clients, report)
		}
	}
	verdict := &LinkStatus{CutClientNames: map[string][]string{}, IsLeaderUnreachable: map[string]bool{}}
	reportedSince, hasConnectedNode := map[linkNames]time.Duration{}, map[pb.NodeRole]bool{}
	for _, client := range clients {
		lacksLeader := false
		for _, address := range client.Latency.GetUnreachableAddresses() {
			target := targets[address]
			if target == nil {
				continue
			}
			names := linkNames{client.Name, target.Name}
			since, isKnown := d.reportedSince[names]
			if !isKnown {
				since = now
			}
			reportedSince[names], lacksLeader = since, lacksLeader || target.LeaderCount > 0
			if now-since >= linkConfirmationTime {
				verdict.CutClientNames[target.Name] = append(verdict.CutClientNames[target.Name], client.Name)
				verdict.IsLeaderUnreachable[client.Name] = verdict.IsLeaderUnreachable[client.Name] || target.LeaderCount > 0
			}
		}
		hasConnectedNode[client.Role] = hasConnectedNode[client.Role] || !lacksLeader
	}
	for _, client := range clients {
		if !hasConnectedNode[client.Role] || !verdict.IsLeaderUnreachable[client.Name] {
			delete(verdict.IsLeaderUnreachable, client.Name)
		}
	}
	for _, target := range targets {
		names := verdict.CutClientNames[target.Name]
		if slices.Sort(names); target.Role == pb.NodeRole_NODE_ROLE_STORAGE && len(names) < minObserverCount {
			delete(verdict.CutClientNames, target.Name)
		}
	}
	d.reportedSince = reportedSince
	return verdict
}
