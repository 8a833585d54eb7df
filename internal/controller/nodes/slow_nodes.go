package nodes

import (
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

// adoptionRounds is the number of evaluations during which nodes keep the previous term's exclusions.
// By then the excluded nodes have reported theirs, and the silent ones are excluded again.
const adoptionRounds = 6

// maxEntriesPerRound limits the mean number of exclusions that all heartbeat responses together carry per evaluation. Among
// tens of thousands of disks some change in every one, and each node gets the whole list.
const maxEntriesPerRound = 20_000

// SlowNodeMonitorOptions holds the dependencies of a SlowNodeMonitor.
type SlowNodeMonitorOptions struct {
	Term   Term
	Clock  clock.Clock
	Logger *slog.Logger
	Nodes  *Registry
}

// SlowNodeMonitor excludes the nodes and disks that are much slower than their peers.
type SlowNodeMonitor struct {
	term   Term
	clock  clock.Clock
	logger *slog.Logger
	nodes  *Registry

	// published is nil until the first evaluation.
	published atomic.Pointer[publishedExclusions]
}

// NewSlowNodeMonitor returns the SlowNodeMonitor of one term.
func NewSlowNodeMonitor(options SlowNodeMonitorOptions) *SlowNodeMonitor {
	return &SlowNodeMonitor{
		term:   options.Term,
		clock:  options.Clock,
		logger: options.Logger,
		nodes:  options.Nodes,
	}
}

// publishedExclusions is immutable. list is nil during the adoptionRounds.
type publishedExclusions struct {
	list           *pb.ExclusionList
	probeAddresses map[string][]string
	links          *slownode.LinkStatus
}

// exclusionPublisher decides when the nodes get a new list. The planners do not wait for it.
type exclusionPublisher struct {
	// list is immutable.
	list       *pb.ExclusionList
	isOutdated bool
	// delayRounds is the number of evaluations for which a change of disks alone still waits.
	delayRounds int
}

// updateList is called once per evaluation. It publishes the exclusion of a whole node, and its end, at once.
func (p *exclusionPublisher) updateList(verdict *slownode.Verdict, hasChanged bool, nodeCount int) {
	p.isOutdated, p.delayRounds = p.isOutdated || hasChanged || p.list == nil, p.delayRounds-1
	if !p.isOutdated {
		return
	}
	exclusions := slices.Concat(slices.Collect(maps.Values(verdict.Exclusions))...)
	if p.delayRounds > 0 && maps.Equal(collectNodeExclusions(exclusions), collectNodeExclusions(p.list.GetExclusions())) {
		return
	}
	p.list = &pb.ExclusionList{Version: object.NewRandomID(), Exclusions: exclusions}
	p.isOutdated, p.delayRounds = false, len(exclusions)*nodeCount/maxEntriesPerRound
}

func collectNodeExclusions(exclusions []*pb.Exclusion) map[*pb.Exclusion]bool {
	collected := map[*pb.Exclusion]bool{}
	for _, exclusion := range exclusions {
		if exclusion.DiskId == 0 {
			collected[exclusion] = true
		}
	}
	return collected
}

// Run publishes the exclusions to the planners and to the nodes.
func (m *SlowNodeMonitor) Run() {
	var detector slownode.Detector
	var linkDetector slownode.LinkDetector
	var publisher exclusionPublisher
	previous := &slownode.Verdict{}
	for round := 1; m.term.SleepFor(slownode.EvaluationInterval); round++ {
		nodes, now := m.nodes.ListNodes(), m.clock.GetMonotonic()
		verdict := detector.EvaluateNodes(nodes, m.term.GetStoreID(), now)
		hasChanged := !maps.EqualFunc(previous.Exclusions, verdict.Exclusions, slices.Equal)
		if hasChanged {
			m.nodes.setExclusions(verdict.Exclusions)
			m.logExclusions(previous, verdict)
		}
		if round >= adoptionRounds {
			publisher.updateList(verdict, hasChanged, len(nodes))
		}
		m.published.Store(&publishedExclusions{list: publisher.list, probeAddresses: verdict.ProbeAddresses, links: linkDetector.EvaluateLinks(nodes, now)})
		previous = verdict
	}
}

func (m *SlowNodeMonitor) logExclusions(previous, current *slownode.Verdict) {
	for name, exclusions := range current.Exclusions {
		for _, exclusion := range exclusions {
			if !slices.Contains(previous.Exclusions[name], exclusion) {
				m.logger.Warn("slow node excluded", "name", name, "cause", exclusion.Cause.String(), "disk_id", term.FormatID(exclusion.DiskId),
					"latency", clock.ConvertMicroseconds(exclusion.LatencyUs), "baseline", clock.ConvertMicroseconds(exclusion.BaselineUs))
			}
		}
	}
	for name := range previous.Exclusions {
		if current.Exclusions[name] == nil {
			m.logger.Info("slow node exclusion ended", "name", name)
		}
	}
}

// AddExclusions completes the response to a heartbeat that arrived at the monotonic time receivedAt.
func (m *SlowNodeMonitor) AddExclusions(response *pb.HeartbeatResponse, report *pb.NodeReport, receivedAt time.Duration) {
	response.HandlingUs = (m.clock.GetMonotonic() - receivedAt).Microseconds()
	if published := m.published.Load(); published != nil {
		response.ProbeAddresses, response.IsLeaderUnreachable = published.probeAddresses[report.Name], published.links.IsLeaderUnreachable[report.Name]
		if published.list.GetVersion() != report.Latency.GetExclusionVersion() {
			response.Exclusions = published.list
		}
	}
}

// ListCutClients names the storage nodes and gateways that cannot reach node.
func (m *SlowNodeMonitor) ListCutClients(node *pb.NodeStatus) []string {
	if published := m.published.Load(); published != nil {
		return published.links.CutClientNames[node.Report.Name]
	}
	return nil
}
