package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// The rounds with the witnesses are tested by the model check of package replica.
func TestMarkIsComparedWithTheDisk(t *testing.T) {
	for name, c := range map[string]struct {
		mark                 Mark
		hasEvidence, isStale bool
	}{
		"none":                       {},
		"reached":                    {mark: Mark{7, 3, 100}, hasEvidence: true},
		"killed before the update":   {mark: Mark{7, 3, 99}, hasEvidence: true},
		"killed while renumbering":   {mark: Mark{7, 2, 99}, hasEvidence: true},
		"ahead":                      {mark: Mark{7, 3, 101}, isStale: true},
		"earlier boot":               {mark: Mark{6, 2, 50}},
		"other boot of equal number": {mark: Mark{8, 3, 50}, isStale: true},
		"later boot":                 {mark: Mark{8, 4, 50}, isStale: true},
	} {
		previous := &pb.BootRecord{BootId: 7, Number: 3, WitnessAddresses: []string{"witness"}}
		verdict := NewTracker(Start{BootID: 9, Previous: previous, Sequence: 100, Mark: c.mark}).GetVerdict()
		require.Equal(t, c.hasEvidence, verdict.DefersRecovery, name)
		require.Equal(t, c.isStale, verdict.IsStale, name)
		require.False(t, verdict.MayVote, name)
	}
}

// Until the record names the added witness, the next boot needs a confirmation from all three former ones.
func TestAddedWitnessCountsOnceTheRecordNamesIt(t *testing.T) {
	tracker := NewTracker(Start{BootID: 9, IsFormatted: true})
	for _, addresses := range [][]string{{"a", "b", "c"}, {"a", "b", "c", "d"}} {
		tracker.SetWitnesses(addresses)
		for {
			record, round := tracker.PlanRound(Progress{})
			if record != nil {
				tracker.SetSyncedRecord(record)
			}
			if round == nil {
				break
			}
			answers := map[string]*pb.BootResponse{}
			for _, address := range round.Addresses {
				if answers[address] = (&pb.BootResponse{}); !round.IsReadOnly {
					answers[address].Entry = round.Entry
				}
			}
			tracker.RecordAnswers(round, answers)
			require.LessOrEqual(t, tracker.GetAcknowledgedCount(), 3)
		}
		require.Equal(t, len(addresses), tracker.GetAcknowledgedCount())
	}
}

// `confirm-disk` reports success as soon as no witness is awaited.
func TestSkippedWitnessesAreAwaitedBetweenTheCheckAndTheRegistration(t *testing.T) {
	tracker := NewTracker(Start{BootID: 9, Previous: &pb.BootRecord{BootId: 7, Number: 3, WitnessAddresses: []string{"a", "b", "c"}}})
	tracker.ApplyOverride(Override{IsConfirmed: true, SkipsAbsentWitnesses: true})
	_, round := tracker.PlanRound(Progress{})
	tracker.RecordAnswers(round, map[string]*pb.BootResponse{"a": {}})
	require.Equal(t, []string{"b", "c"}, tracker.ListAwaitedWitnesses())
}
