package rangeplanner

import (
	"testing"

	"github.com/rangestore/rangestore/internal/knownissue"
)

func TestKnownIssueFullStoreKeepsItsReplicas(t *testing.T) {
	s := newSimulation(t, 2, 4, 120)
	s.runUntilIdle()
	replicaCount := s.getTotals(s.nodes[0]).replicaCount
	fillDisk(s.nodes[0])
	s.runUntilIdle()
	knownissue.RequireSymptom(t, s.getTotals(s.nodes[0]).replicaCount >= replicaCount,
		"a metadata node with a full disk keeps its replicas, and applies their writes until it has no space left")
}
