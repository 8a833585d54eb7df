//go:build linux

package fault

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

type exclusionStatus struct {
	Controller string
	Nodes      []struct {
		Name        string
		LeaderCount int `json:"leader_count"`
	}
	Checks []struct {
		Code    string
		Details []string
	}
}

func (e *exclusionStatus) hasSlowNetwork(node *cluster.Node) bool {
	for _, check := range e.Checks {
		isNamed := slices.ContainsFunc(check.Details, func(detail string) bool { return strings.HasPrefix(detail, node.Name+": network") })
		if check.Code == "nodes_slow" && isNamed {
			return true
		}
	}
	return false
}

func (e *exclusionStatus) getLeaderCount(node *cluster.Node) (leaderCount int) {
	for _, status := range e.Nodes {
		if status.Name == node.Name {
			leaderCount = status.LeaderCount
		}
	}
	return leaderCount
}

func (s *scenario) waitForExclusionStatus(isExpected func(*exclusionStatus) bool) {
	require.NoError(s, s.cluster.WaitUntil(func() error {
		output, err := s.cluster.RunCommand(context.Background(), "status", "--json")
		var status exclusionStatus
		if json.Unmarshal(output, &status) != nil || !isExpected(&status) {
			return fmt.Errorf("unexpected status %+v, with error %w", status, err)
		}
		return nil
	}))
}

// The controller's node and a storage node delay all that they send. The test is not parallel, because
// nothing is excluded on an overloaded machine.
func TestSlowNodes(t *testing.T) {
	s := startSmallCluster(t)
	s.setUpWorkloads(workload.NewManifest(s.getWorkloadConfig(), 2))
	s.startLoad()
	metadataNodes, storage := s.cluster.ListNodes(cluster.Metadata), s.cluster.ListNodes(cluster.Storage)[0]
	status, err := s.cluster.GetStatus()
	require.NoError(t, err)
	controller := metadataNodes[slices.IndexFunc(metadataNodes, func(node *cluster.Node) bool { return node.Name == status.Controller })]

	s.cluster.Network.Delay(controller, 150*time.Millisecond)
	s.cluster.Network.Delay(storage, 150*time.Millisecond)
	s.logEvent("delay %s and %s", controller, storage)
	s.waitForExclusionStatus(func(status *exclusionStatus) bool {
		return status.hasSlowNetwork(controller) && status.hasSlowNetwork(storage) &&
			status.Controller != controller.Name && status.getLeaderCount(controller) == 0
	})
	s.logEvent("both are excluded")
	s.waitForWrites()

	s.cluster.Network.RemovePartitions()
	s.waitForExclusionStatus(func(status *exclusionStatus) bool {
		return !status.hasSlowNetwork(controller) && !status.hasSlowNetwork(storage) && status.getLeaderCount(controller) > 0
	})
	s.logEvent("both are in use again")
	s.verifyAfterRestart()
}
