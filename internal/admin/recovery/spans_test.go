package recovery

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

// makeTier returns the stores "1" to "5", of which the first 3 hold one range with all keys. Store 1 leads it.
func makeTier() *tierSurvey {
	tier := &tierSurvey{stores: map[string]*pb.StoreInventory{}, marks: &witness.MarkMap{}}
	for storeID := uint64(1); storeID <= 5; storeID++ {
		tier.stores[fmt.Sprint(storeID)] = &pb.StoreInventory{Identity: &pb.StoreIdentity{StoreId: storeID}}
	}
	tier.addRange(keys.GetFullSpan(), 1, 1, 2, 3)
	return tier
}

func (s *tierSurvey) addRange(span keys.Span, generation uint64, storeIDs ...uint64) {
	descriptor := &pb.RangeDescriptor{RangeId: generation, StartKey: span.Start, EndKey: span.End, Generation: generation}
	for _, storeID := range storeIDs {
		descriptor.Replicas = append(descriptor.Replicas, &pb.ReplicaDescriptor{StoreId: storeID, Address: fmt.Sprint(storeID)})
		store := s.stores[fmt.Sprint(storeID)]
		store.Reports = append(store.Reports, &pb.RangeReport{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: storeIDs[0]}})
		store.Replicas = append(store.Replicas, &pb.SurvivingReplica{Range: descriptor})
	}
}

func (s *tierSurvey) stopNodes(addresses ...string) {
	for _, address := range addresses {
		delete(s.stores, address)
		s.absentCount++
	}
}

func (s *tierSurvey) eraseNodes(addresses ...string) {
	for _, address := range addresses {
		s.stores[address] = &pb.StoreInventory{Identity: &pb.StoreIdentity{StoreId: 100 + s.stores[address].Identity.StoreId}}
	}
}

func (s *tierSurvey) restartNodes(obstacle pb.BootBlockReason, addresses ...string) {
	for _, address := range addresses {
		store := s.stores[address]
		store.Obstacle, store.Reports[0].IsRecovering, store.Reports[0].Location.LeaderStoreId = obstacle, true, 0
	}
}

// addLaterMark witnesses a step that no replica has.
func (s *tierSurvey) addLaterMark() {
	s.marks.MergeMark(&pb.Mark{StartKey: keys.GetFullSpan().Start, EndKey: keys.GetFullSpan().End, RangeId: 1, Progress: 1, Index: 1})
}

func TestAssessSpans(t *testing.T) {
	suspendLeader := func(s *tierSurvey, suspension pb.Suspension, isDiverged bool) {
		s.stores["1"].Reports[0].Suspension, s.stores["1"].Reports[0].IsDiverged = suspension, isDiverged
	}
	for expected, changes := range map[spanState]map[string]func(*tierSurvey){
		spanServing: {
			"a minority is erased": func(s *tierSurvey) { s.eraseNodes("2", "4", "5") },
			"a minority is down":   func(s *tierSurvey) { s.stopNodes("2", "4", "5") },
			"a minority is stale":  func(s *tierSurvey) { s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_STALE_DISK, "2") },
		},
		spanWaiting: {
			"the leader is down": func(s *tierSurvey) { s.stopNodes("1") },
			"a confirmation is due": func(s *tierSurvey) {
				s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_NONE, "1", "2")
				s.stopNodes("3")
			},
			"witnesses are absent": func(s *tierSurvey) {
				s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, "1", "2", "3")
			},
			"one log has the witnessed entry": func(s *tierSurvey) {
				s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, "1", "2", "3")
				s.addLaterMark()
				s.stores["3"].Replicas[0].LastIndex = 1
			},
			"the leader awaits its witnesses": func(s *tierSurvey) { suspendLeader(s, pb.Suspension_SUSPENSION_AWAITING_WITNESSES, false) },
			"checksums are compared":          func(s *tierSurvey) { suspendLeader(s, pb.Suspension_SUSPENSION_UNCONFIRMED, false) },
		},
		spanLost: {
			"a majority is erased":               func(s *tierSurvey) { s.eraseNodes("2", "3") },
			"an empty node stops during the run": func(s *tierSurvey) { s.eraseNodes("2", "3"); s.stopNodes("4"); s.absentEmptyAddress = "4" },
			"a majority is fenced": func(s *tierSurvey) {
				for _, address := range []string{"2", "3"} {
					s.stores[address].Reports, s.stores[address].Replicas[0].IsFenced = nil, true
				}
			},
		},
		spanRefusing: {
			"all disks are restored": func(s *tierSurvey) { s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK, "1", "2", "3") },
			"a witness objects":      func(s *tierSurvey) { suspendLeader(s, pb.Suspension_SUSPENSION_ROLLED_BACK, false) },
			"a restored leader awaits former witnesses": func(s *tierSurvey) {
				suspendLeader(s, pb.Suspension_SUSPENSION_AWAITING_WITNESSES, false)
				s.addLaterMark()
			},
			"restored disks await former witnesses": func(s *tierSurvey) {
				s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES, "1", "2", "3")
				s.addLaterMark()
			},
			"checksums differ": func(s *tierSurvey) { suspendLeader(s, pb.Suspension_SUSPENSION_UNCONFIRMED, true) },
			"all replicas are damaged": func(s *tierSurvey) {
				for _, address := range []string{"1", "2", "3"} {
					s.stores[address].Replicas[0].IsDamaged = true
				}
			},
		},
		spanUnreachable: {
			"a majority is down":                              func(s *tierSurvey) { s.stopNodes("2", "3") },
			"one is erased and one is down":                   func(s *tierSurvey) { s.eraseNodes("2"); s.stopNodes("3") },
			"the only other replica is down":                  func(s *tierSurvey) { s.eraseNodes("2", "3"); s.stopNodes("1") },
			"only empty nodes answer":                         func(s *tierSurvey) { s.eraseNodes("1"); s.stopNodes("2", "3") },
			"the range may have moved to nodes that are down": func(s *tierSurvey) { s.eraseNodes("2", "3"); s.stopNodes("4", "5") },
			"restored disks predate a move to nodes that are down": func(s *tierSurvey) {
				s.restartNodes(pb.BootBlockReason_BOOT_BLOCK_REASON_ROLLED_BACK, "1", "2", "3")
				s.stopNodes("4", "5")
			},
			"only a removed replica answers": func(s *tierSurvey) {
				for _, address := range []string{"2", "3"} {
					s.stores[address].Reports, s.stores[address].Replicas = nil, nil
				}
				s.stopNodes("4", "5")
			},
		},
	} {
		for name, change := range changes {
			tier := makeTier()
			change(tier)
			require.Equal(t, []assessedSpan{{Span: keys.GetFullSpan(), state: expected}}, tier.assessSpans(), name)
		}
	}
}

func TestLaterGenerationKeepsItsKeysFromARebuild(t *testing.T) {
	tier := makeTier()
	tier.eraseNodes("2", "3")
	tier.addRange(keys.SpaceVolume.GetSpan(), 2, 4, 5)
	require.Equal(t, []keys.Span{keys.SpaceSystem.GetSpan(), keys.SpaceObject.GetSpan()},
		mergeSpans(tier.assessSpans(), assessedSpan.needsRebuild))
	tier.stopNodes("1", "2")
	require.Equal(t, 2, countSpans(tier.assessSpans(), spanUnreachable))
}

// `range resume-deletions` acknowledges the loss in a range that an earlier release has rebuilt, too.
func TestLossOfTheSystemRangeIsReportedUntilItIsAcknowledged(t *testing.T) {
	epoch := witness.GetNextRebuildEpoch(0)
	span := keys.SpaceSystem.GetSpan()
	machine, err := systemstate.NewMachine(span, binary.AppendUvarint([]byte{byte(clusterversion.Version3)}, epoch))
	require.NoError(t, err)
	store := &pb.StoreInventory{Identity: &pb.StoreIdentity{StoreId: 1}}
	tier := &tierSurvey{stores: map[string]*pb.StoreInventory{"1": store}, marks: &witness.MarkMap{}}
	tier.addRange(span, 1, 1)
	store.Replicas[0].History = &pb.History{Epoch: epoch, Loss: &pb.RangeLoss{Epoch: epoch}}
	store.Replicas[0].MachineState = machine.EncodeState()
	require.NotNil(t, tier.assessSpans()[0].loss)

	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer db.Close()
	acknowledgment := &pb.SystemCommand{Operation: &pb.SystemCommand_AcknowledgeLoss{AcknowledgeLoss: epoch}}
	encoded, err := clusterversion.EncodeCommand(acknowledgment, clusterversion.MinServing)
	require.NoError(t, err)
	_, err = machine.Apply(db.NewIndexedBatch(), span.Start, encoded, true)
	require.NoError(t, err)
	store.Replicas[0].MachineState = machine.EncodeState()
	require.Nil(t, tier.assessSpans()[0].loss)
}
