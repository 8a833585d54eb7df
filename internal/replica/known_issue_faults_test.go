package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
)

// evaluateScript returns the result of script for 3 voters and 5 witnesses, of which the first domainSize share a failure domain.
// Node 1 is the leader.
func evaluateScript(t *testing.T, domainSize int, script func(*simulation, keys.RangeKey) bool) (result bool) {
	t.Helper()
	s, key := newSimulation(1, 3), makeTestKey(0)
	s.failureDomains = map[string]string{}
	for index := range domainSize {
		s.failureDomains[getWitnessAddress(index)] = "rack-1"
	}
	require.Nil(t, s.runScript(func() {
		s.bootstrapRanges(3, 1)
		s.moveLeader(key, 1)
		s.enableNumbering()
		require.True(t, s.tryWriteAmong(key, s.listAll()...))
		result = script(s, key)
	}))
	return result
}

func TestKnownIssueOneFailureDomainMakesEveryWitnessRequired(t *testing.T) {
	resumesWithoutOneWitness := func(domainSize int) bool {
		return evaluateScript(t, domainSize, func(s *simulation, key keys.RangeKey) bool {
			s.setWitnessesDown(0)
			s.cutPower(s.listAll()...)
			return s.tryWriteAmong(key, 0, 2)
		})
	}
	require.True(t, resumesWithoutOneWitness(0))
	knownissue.RequireSymptom(t, !resumesWithoutOneWitness(listedWitnessCount), "4 of 5 witnesses of one failure domain resume no range")
}
