package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// contactWindow is the time in which the nodes of an existing cluster contact a metadata node that has started.
const contactWindow = 3 * time.Second

const (
	remedyStartNodes = "Start or reconnect the named metadata nodes with their original data directories. " +
		"Do not erase or restart the others. " + witness.RemedyRecover
	// RemedyCheckOptions begins the remedy of an unreachable controller.
	RemedyCheckOptions = "Check --join and --secret-file. "
	remedyNewCluster   = "A new cluster needs `rangestore init`. If these nodes have held a cluster, " +
		"start them with their original data directories instead, or start its storage nodes and run `rangestore recover`."
	remedyQuarantine = "If the cause of a quarantine has passed, stop that node, delete any CORRUPT file in the named directory, " +
		"and let that directory replace pebble/ beside it: no write is lost then. "
	remedyConfirm = "Start the nodes that they wait for, with their original data directories, and the absent storage nodes. A range that " +
		"lacks only one replica normally resumes by itself within 10 s. Only if it does not, a node cannot return, " +
		"and no metadata disk was restored from an image or a copy, run `rangestore node confirm-disk --all`."
)

// listForeignContacts describes the contacts of the probed nodes with clusters that they do not belong to.
func listForeignContacts(probes []probe) (contacts []string) {
	for _, result := range probes {
		for _, cluster := range result.status.GetForeignClusters() {
			contacts = append(contacts, fmt.Sprintf("%s has heard from cluster %016x at %s",
				result.status.Name, cluster.ClusterId, strings.Join(cluster.Peers, ", ")))
		}
	}
	return contacts
}

func (p probe) isUnresponsive() bool { return p.err != nil }

func (p probe) hasObstacle() bool {
	return p.status.GetBootBlockReason() != pb.BootBlockReason_BOOT_BLOCK_REASON_NONE
}

func hasResponsiveNode(probes []probe) bool {
	return slices.ContainsFunc(probes, func(result probe) bool { return !result.isUnresponsive() })
}

func hasInitializedNode(probes []probe) bool {
	return slices.ContainsFunc(probes, func(result probe) bool { return result.status.GetIsInitialized() })
}

// isNewCluster reports whether every node answers, is empty, and has heard from no cluster.
func isNewCluster(probes []probe) bool {
	return !slices.ContainsFunc(probes, probe.isUnresponsive) && !hasInitializedNode(probes) && len(listForeignContacts(probes)) == 0
}

// MissingControllerError is a failure whose cause GetPartialStatus reports.
type MissingControllerError struct{ Summary string }

func (e MissingControllerError) Error() string {
	return e.Summary + "; `rangestore status` names the cause"
}

var errNoResponsiveNode = MissingControllerError{"no metadata node answers any more"}

func describeMissingController(probes []probe) error {
	switch {
	case isNewCluster(probes):
		return errors.New("the metadata nodes belong to no cluster; a new cluster needs `rangestore init`")
	case hasInitializedNode(probes):
		return MissingControllerError{fmt.Sprintf("no controller answered within %s: the system range has no quorum", ControllerTimeout)}
	case !hasResponsiveNode(probes):
		return errNoResponsiveNode
	default:
		return MissingControllerError{"the metadata nodes that answer are empty, but others may hold a cluster"}
	}
}

// WaitForContacts returns once each empty join node has run long enough for an existing cluster to contact it.
func (c *Client) WaitForContacts(ctx context.Context) error {
	var remaining time.Duration
	for _, result := range c.probeNodes(ctx, c.JoinAddresses) {
		if !result.status.GetIsInitialized() {
			remaining = max(remaining, contactWindow-time.Duration(result.status.GetUptimeUs())*time.Microsecond)
		}
	}
	return clock.WaitForDuration(ctx, remaining)
}

// checkClusterCreation waits for the join nodes. If all are empty, it fails if one has heard from a cluster or the secret is guessable.
func (c *Client) checkClusterCreation(ctx context.Context) error {
	for {
		probes := c.probeNodes(ctx, c.JoinAddresses)
		if hasInitializedNode(probes) {
			return nil
		}
		if isNewCluster(probes) {
			if err := c.Credentials.GetSecret().CheckStrength(); err != nil {
				return fmt.Errorf("%w\nNo cluster was created. Put the output of `head -c 32 /dev/urandom | base64` "+
					"in the secret file of every host, and restart the nodes", err)
			}
			return nil
		}
		if contacts := listForeignContacts(probes); len(contacts) > 0 {
			return fmt.Errorf("a cluster exists, so no second one was created:\n%s\nStart its metadata nodes with their original data directories. "+
				"If those are lost, run `rangestore recover`. "+
				"To abandon it with all its data, stop every node of it, and then restart these metadata nodes with empty directories",
				strings.Join(contacts, "\n"))
		}
		if clock.WaitForDuration(ctx, ReconnectInterval) != nil {
			return fmt.Errorf("contact the metadata nodes: %w", probes[slices.IndexFunc(probes, probe.isUnresponsive)].err)
		}
	}
}

// checkErasedNodes fails within seconds if erased nodes have left ranges without a majority, and no controller answers. A cluster
// then exists, which `init` cannot repair.
func (c *Client) checkErasedNodes(ctx context.Context) error {
	if !slices.ContainsFunc(assessRanges(c.probeCluster(ctx)), (*probedRange).isBlockedByErasure) {
		return nil
	}
	if missing, isMissing := errors.AsType[MissingControllerError](c.CheckController(ctx)); isMissing {
		return fmt.Errorf("a cluster exists, so no second one was created, but some of its metadata nodes are empty: %w", missing)
	}
	return nil
}

// GetPartialStatus describes the metadata nodes from their own answers, for when the controller
// does not answer. A node that does not answer has no name.
func (c *Client) GetPartialStatus(ctx context.Context) *Status {
	return c.DiagnoseNodes(ctx, c.JoinAddresses)
}

// DiagnoseNodes is GetPartialStatus for the metadata nodes at addresses, and the peers that they name.
func (c *Client) DiagnoseNodes(ctx context.Context, addresses []string) *Status {
	return diagnoseProbes(c.probeFrom(ctx, addresses))
}

func diagnoseProbes(probes []probe) *Status {
	critical := FormatEnum(pb.Severity_SEVERITY_CRITICAL)
	status := &Status{Severity: critical, Progress: []NodeProgress{}}
	unavailable := Check{Code: "controller_unavailable", Severity: critical, Count: 1,
		Summary: "The system range has no leader that can be reached", Remedy: RemedyCheckOptions + remedyStartNodes}
	for _, result := range probes {
		local := result.status
		status.Nodes = append(status.Nodes, NodeStatus{Name: local.GetName(), Role: FormatEnum(pb.NodeRole_NODE_ROLE_METADATA), State: "unknown",
			Address: result.address, Live: result.err == nil, ReplicaCount: local.GetReplicaCount(), LeaderCount: local.GetLeaderCount(),
			RecoveringCount: local.GetRecoveringCount()})
		switch {
		case result.err != nil:
			unavailable.Details = append(unavailable.Details, result.err.Error())
		case local.QuarantinePath != "":
			unavailable.Details = append(unavailable.Details, local.Name+" has quarantined its store in "+local.QuarantinePath)
		case !local.IsInitialized:
			unavailable.Details = append(unavailable.Details, local.Name+" is empty and belongs to no cluster")
		}
	}
	unavailable.Details = append(unavailable.Details, listForeignContacts(probes)...)
	if isNewCluster(probes) {
		unavailable.Remedy = remedyNewCluster
	}
	if slices.ContainsFunc(probes, func(result probe) bool { return result.status.GetQuarantinePath() != "" }) {
		unavailable.Remedy = remedyQuarantine + remedyStartNodes
	}
	status.Checks = append(diagnoseSuspensions(probes), unavailable)
	ranges := assessRanges(probes)
	if blocked := selectRanges(ranges, (*probedRange).lacksMajority); len(blocked) > 0 {
		status.Checks = append(status.Checks, Check{Code: "ranges_unavailable", Severity: critical, Count: uint64(len(blocked)),
			Summary: "Ranges that lack a majority of their replicas", Details: listAbsences(blocked), Remedy: remedyStartNodes})
	}
	if recovering := diagnoseRecovery(probes, ranges); recovering.Count > 0 {
		status.Checks = append(status.Checks, recovering)
	}
	status.summarizeChecks()
	return status
}

// diagnoseRecovery advises a confirmation only if that would let a range resume without an absent voter.
func diagnoseRecovery(probes []probe, ranges []*probedRange) Check {
	check := Check{Code: "replicas_recovering", Severity: FormatEnum(pb.Severity_SEVERITY_WARNING), Remedy: "This ends within seconds " +
		"if the metadata nodes can reach each other.", Summary: "Replicas in restart recovery"}
	for _, result := range probes {
		if local := result.status; local.GetRecoveringCount() > 0 {
			check.Count += uint64(local.RecoveringCount)
			check.Details = append(check.Details, fmt.Sprintf("%s: %d of %d replicas", local.Name, local.RecoveringCount, local.ReplicaCount))
		}
	}
	absences := listAbsences(selectRanges(ranges, func(assessed *probedRange) bool { return len(assessed.recoveringAddresses) > 0 }))
	if len(absences) > 0 {
		check.Details, check.Remedy = append(check.Details, "they wait because "+strings.Join(absences, ", ")), remedyStartNodes
	}
	if slices.ContainsFunc(probes, probe.hasObstacle) {
		check.Remedy = "Follow the remedy of the first check."
	} else if len(listAbsences(selectRanges(ranges, (*probedRange).canResumeByConfirmation))) > 0 {
		check.Remedy = remedyConfirm
	}
	return check
}
