package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// makeProbes describes one range with a replica on each node. states has a letter per node: running,
// waiting in recovery, empty, empty and contacted by a cluster, or silent.
func makeProbes(states string, roles ...pb.ReplicaRole) (probes []probe) {
	descriptor := &pb.RangeDescriptor{RangeId: 1}
	for index, state := range states {
		address := fmt.Sprint("node-", index)
		replica := &pb.ReplicaDescriptor{StoreId: uint64(index + 1), Address: address}
		if len(roles) > 0 {
			replica.Role = roles[index]
		}
		descriptor.Replicas = append(descriptor.Replicas, replica)
		result := probe{address: address, status: &pb.LocalStatus{Name: address}}
		switch state {
		case 'r', 'w':
			result.status.IsInitialized, result.status.StoreId = true, replica.StoreId
			result.status.Replicas = []*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor}, IsRecovering: state == 'w'}}
			if state == 'w' {
				result.status.RecoveringCount = 1
			}
		case 'c':
			result.status.ForeignClusters = []*pb.ForeignCluster{{ClusterId: 7}}
		case 's':
			result.status, result.err = nil, describeSilence(address)
		}
		probes = append(probes, result)
	}
	return probes
}

func TestSilentNodesAreNotCalledEmpty(t *testing.T) {
	require.ErrorContains(t, describeMissingController(makeProbes("sss")), "no metadata node answers")
	require.ErrorContains(t, describeMissingController(makeProbes("sse")), "are empty")
}

func TestCommandsAreAdvisedOnlyWhereTheyHelp(t *testing.T) {
	const voter = pb.ReplicaRole_REPLICA_ROLE_VOTER
	const incoming, outgoing = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER, pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
	for _, test := range []struct {
		states          string
		roles           []pb.ReplicaRole
		expectedCommand string
	}{
		{"eee", nil, "rangestore init"},
		{"ees", nil, ""},
		{"eec", nil, ""},
		{"eer", nil, ""},
		{"wee", nil, ""},
		{"www", nil, ""},
		{"wws", nil, "confirm-disk"},
		{"wre", nil, "confirm-disk"},
		{"wwwss", nil, "confirm-disk"},
		{"wwsss", nil, ""},
		{"wwsr", []pb.ReplicaRole{voter, voter, outgoing, incoming}, "confirm-disk"},
		{"wwwss", []pb.ReplicaRole{voter, outgoing, outgoing, incoming, incoming}, ""},
	} {
		probes := makeProbes(test.states, test.roles...)
		text := fmt.Sprint(diagnoseProbes(probes).Checks, describeMissingController(probes))
		for _, command := range []string{"rangestore init", "confirm-disk"} {
			if command == test.expectedCommand {
				require.Contains(t, text, command, test.states)
			} else {
				require.NotContains(t, text, command, test.states)
			}
		}
	}
}

func TestQuarantinedStoreIsNotCalledEmpty(t *testing.T) {
	probes := []probe{{status: &pb.LocalStatus{Name: "metadata-0", QuarantinePath: "/data/corrupt-1"}}}
	check := diagnoseProbes(probes).Checks[0]
	require.Equal(t, []string{"metadata-0 has quarantined its store in /data/corrupt-1"}, check.Details)
	require.Contains(t, check.Remedy, "replace pebble/")
}

func TestWitnessesAreBlamedOnlyIfTheSystemRangeWaitsForThem(t *testing.T) {
	for expectedCode, startKey := range map[string]keys.RangeKey{
		"ranges_awaiting_witnesses": keys.SpaceSystem.GetSpan().Start,
		"controller_unavailable":    keys.SpaceObject.GetSpan().Start,
	} {
		probes := makeProbes("rrs")
		leader := probes[0].status
		leader.Replicas[0].Suspension, leader.Replicas[0].Location.Range.StartKey = pb.Suspension_SUSPENSION_AWAITING_WITNESSES, startKey
		leader.SuspendedCounts = CountSuspensions(leader.Replicas)
		require.Equal(t, expectedCode, diagnoseProbes(probes).Checks[0].Code)
	}
}

// An erased node can have the cluster ID again, from a controller that has not stepped down yet.
func TestErasureIsRecognizedByTheStoreID(t *testing.T) {
	for states, expected := range map[string]bool{"ree": true, "rre": false, "rss": false} {
		probes := makeProbes(states)
		for _, result := range probes {
			if result.status != nil {
				result.status.IsInitialized = true
			}
		}
		require.Equal(t, expected, assessRanges(probes)[0].isBlockedByErasure(), states)
	}
}
