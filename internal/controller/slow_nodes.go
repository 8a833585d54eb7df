package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

// adoptionRounds is the number of evaluations during which nodes keep the previous term's exclusions.
// By then the excluded nodes have reported theirs, and the silent ones are excluded again.
const adoptionRounds = 6

// publishedExclusions is immutable. list is nil during the adoptionRounds.
type publishedExclusions struct {
	list           *pb.ExclusionList
	probeAddresses map[string][]string
	links          *slownode.LinkStatus
}

// runSlowNodeDetector publishes the exclusions to the planners and to the nodes.
func (t *term) runSlowNodeDetector() {
	var detector slownode.Detector
	var linkDetector slownode.LinkDetector
	var list *pb.ExclusionList
	previous := &slownode.Verdict{}
	for round := 1; t.sleepFor(slownode.EvaluationInterval); round++ {
		nodes, now := t.nodes.listNodes(), t.clock.GetMonotonic()
		verdict := detector.EvaluateNodes(nodes, t.store.GetIdentity().GetStoreId(), now)
		hasChanged := !maps.EqualFunc(previous.Exclusions, verdict.Exclusions, slices.Equal)
		if hasChanged {
			t.nodes.setExclusions(verdict.Exclusions)
			t.logExclusions(previous, verdict)
		}
		if round == adoptionRounds || round > adoptionRounds && hasChanged {
			list = &pb.ExclusionList{Version: object.NewRandomID(), Exclusions: slices.Concat(slices.Collect(maps.Values(verdict.Exclusions))...)}
		}
		t.exclusions.Store(&publishedExclusions{list: list, probeAddresses: verdict.ProbeAddresses, links: linkDetector.EvaluateLinks(nodes, now)})
		previous = verdict
	}
}

func (t *term) logExclusions(previous, current *slownode.Verdict) {
	for name, exclusions := range current.Exclusions {
		for _, exclusion := range exclusions {
			if !slices.Contains(previous.Exclusions[name], exclusion) {
				t.logger.Warn("slow node excluded", "name", name, "cause", exclusion.Cause.String(), "disk_id", formatID(exclusion.DiskId),
					"latency", clock.ConvertMicroseconds(exclusion.LatencyUs), "baseline", clock.ConvertMicroseconds(exclusion.BaselineUs))
			}
		}
	}
	for name := range previous.Exclusions {
		if current.Exclusions[name] == nil {
			t.logger.Info("slow node exclusion ended", "name", name)
		}
	}
}

// addExclusions completes the response to a heartbeat that arrived at the monotonic time receivedAt.
func (t *term) addExclusions(response *pb.HeartbeatResponse, report *pb.NodeReport, receivedAt time.Duration) {
	response.HandlingUs = (t.clock.GetMonotonic() - receivedAt).Microseconds()
	if published := t.exclusions.Load(); published != nil {
		response.ProbeAddresses, response.IsLeaderUnreachable = published.probeAddresses[report.Name], published.links.IsLeaderUnreachable[report.Name]
		if published.list.GetVersion() != report.Latency.GetExclusionVersion() {
			response.Exclusions = published.list
		}
	}
}

// listCutClients names the storage nodes and gateways that cannot reach a metadata node.
func (t *term) listCutClients(node *pb.NodeStatus) []string {
	if published := t.exclusions.Load(); published != nil {
		return published.links.CutClientNames[node.Report.Name]
	}
	return nil
}

func (r *registry) setExclusions(byName map[string][]*pb.Exclusion) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.exclusions = byName
}

func (l *checkList) checkExclusions(node *pb.NodeStatus) {
	for _, exclusion := range node.Exclusions {
		l.addFinding(checkNodesSlow, 1, "%s: %s", node.Report.Name, describeExclusion(node.Report, exclusion))
	}
}

// checkReachability reports a live metadata node that its clients or its peers cannot use.
func (l *checkList) checkReachability(node *pb.NodeStatus, planner *rangeplanner.Planner, cutClientNames []string) {
	report := node.Report
	if !node.IsLive || report.Role != pb.NodeRole_NODE_ROLE_METADATA || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
		return
	}
	causes := planner.ListFailures(report)
	isolation := report.Latency.GetIsolation()
	if isolation != nil {
		causes = append(causes, describeIsolation(isolation))
	}
	if count := len(cutClientNames); count == 1 {
		causes = append(causes, cutClientNames[0]+" cannot reach it")
	} else if count > 1 {
		causes = append(causes, fmt.Sprintf("%d nodes cannot reach it, among them %s", count, cutClientNames[0]))
	}
	// The ranges that it still leads are unavailable to those nodes.
	l.isDegraded = l.isDegraded || report.LeaderCount > 0 && (isolation != nil || len(cutClientNames) > 0)
	if len(causes) > 0 {
		l.addFinding(checkNodesUnreachable, 1, "%s: %s", report.Name, strings.Join(causes, "; "))
	}
}

func describeIsolation(isolation *pb.Isolation) string {
	if isolation.IsControllerUnreachable {
		return "the controller's node does not answer its Raft heartbeats"
	}
	roles := "storage nodes and gateways"
	if isolation.ExcludesGateways {
		roles = "storage nodes"
	}
	return fmt.Sprintf("it is in contact with %d %s, and a peer with %d", isolation.ClientCount, roles, isolation.PeerClientCount)
}

func describeExclusion(report *pb.NodeReport, exclusion *pb.Exclusion) string {
	const precision = 100 * time.Microsecond
	latency := clock.ConvertMicroseconds(exclusion.LatencyUs).Round(precision)
	baseline := clock.ConvertMicroseconds(exclusion.BaselineUs).Round(precision)
	switch exclusion.Cause {
	case pb.ExclusionCause_EXCLUSION_CAUSE_DISK:
		path := formatID(exclusion.DiskId)
		if index := slices.IndexFunc(report.Disks, func(disk *pb.DiskReport) bool { return disk.DiskId == exclusion.DiskId }); index >= 0 {
			path = report.Disks[index].Path
		}
		return fmt.Sprintf("disk %s took %v per sync, and its peers %v", path, latency, baseline)
	case pb.ExclusionCause_EXCLUSION_CAUSE_NETWORK:
		return fmt.Sprintf("network round trips took %v, and its peers' %v", latency, baseline)
	default:
		return "was paused or unreachable, and answers again"
	}
}
