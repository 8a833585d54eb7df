package rebuild

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const testWallUs = 1000e6

var (
	firstEpoch = witness.GetNextRebuildEpoch(0)
	firstEras  = []*pb.Era{{Id: 1}}
	// forkedEras continue firstEras from progress 10.
	forkedEras = []*pb.Era{{Id: 1}, {Id: 2, StartProgress: 10}}
)

// parseSpan reads two letters. A range has its first letter as its ID.
func parseSpan(text string) keys.Span {
	return keys.Span{Start: keys.MakeObjectKey(1, text[:1]), End: keys.MakeObjectKey(1, text[1:])}
}

// planInput collects the arguments of planRanges.
type planInput struct {
	request pb.PlanRequest
	cover   archive.Cover
	// marks are those of one witness. The others answer with otherAnswers.
	marks        []*pb.Mark
	otherAnswers []*pb.WitnessFenceResponse
	absentCount  int
}

func (in *planInput) planRanges() []*pb.RangePlan {
	answers := append([]*pb.WitnessFenceResponse{{Marks: in.marks}}, in.otherAnswers...)
	in.request.StorageAddresses = make([]string, len(answers)+in.absentCount)
	return planRanges(&in.request, &in.cover, answers)
}

func (in *planInput) addState(span string, progress uint64) *archive.State {
	state := &archive.State{Position: archive.Position{RangeID: uint64(span[0]), EraID: 1, Progress: progress}, Span: parseSpan(span),
		History: &pb.History{Eras: firstEras}, Time: archive.Time{WallUs: testWallUs}}
	in.cover.States = append(in.cover.States, state)
	return state
}

func (in *planInput) addGap(span string, epoch, progress uint64, wallUs int64) {
	in.cover.Gaps = append(in.cover.Gaps,
		archive.Gap{Position: archive.Position{Epoch: epoch, Progress: progress}, Span: parseSpan(span), Time: archive.Time{WallUs: wallUs}})
}

func (in *planInput) addSurvivor(address, span string, progress, lastProgress, lastTerm uint64) *pb.SurvivingReplica {
	survivor := &pb.SurvivingReplica{Range: &pb.RangeDescriptor{RangeId: uint64(span[0]),
		StartKey: parseSpan(span).Start, EndKey: parseSpan(span).End},
		History: &pb.History{Eras: firstEras}, Progress: progress, LastProgress: lastProgress, LastTerm: lastTerm}
	in.request.Stores = append(in.request.Stores,
		&pb.StoreInventory{Identity: &pb.StoreIdentity{Address: address}, Replicas: []*pb.SurvivingReplica{survivor}})
	return survivor
}

func (in *planInput) addMark(span string, progress, term uint64) *pb.Mark {
	mark := &pb.Mark{RangeId: uint64(span[0]), StartKey: parseSpan(span).Start, EndKey: parseSpan(span).End,
		Progress: progress, Term: term, Eras: firstEras}
	in.marks = append(in.marks, mark)
	return mark
}

func describePlan(plan *pb.RangePlan) string {
	source := plan.Source.GetAddress()
	if plan.Source == nil {
		source = "none"
	} else if plan.Source.Position != nil {
		source = "archive"
	}
	text := fmt.Sprintf("%s%s %s %d", plan.StartKey[9:], plan.EndKey[9:], source, plan.Progress)
	if plan.LostEntryCount > 0 {
		text += fmt.Sprintf(" lost=%d", plan.LostEntryCount)
	}
	if plan.UnprovenEntryCount > 0 {
		text += fmt.Sprintf(" unproven=%d", plan.UnprovenEntryCount)
	}
	if len(plan.Defects) > 0 {
		text += fmt.Sprintf(" defects=%d", len(plan.Defects))
	}
	return text
}

func TestPlanRanges(t *testing.T) {
	for name, test := range map[string]struct {
		addInputs func(*planInput)
		expected  []string
	}{
		"the archive rolls a restored replica of a higher term forward": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 10, 10, 9)
			in.addMark("az", 23, 5)
		}, []string{"az archive 20 lost=3"}},
		"an unapplied log continues the archive": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 10, 23, 5)
			in.addMark("az", 22, 5)
		}, []string{"az x 22 unproven=1"}},
		"the log of a deposed leader does not displace the archive": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 10, 23, 4)
			in.addMark("az", 20, 5)
		}, []string{"az archive 20 unproven=3"}},
		"the log of a deposed leader is not applied to an idle range": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 20, 23, 4)
			in.addMark("az", 20, 5)
		}, []string{"az x 20 unproven=3"}},
		"the mark of a later leader proves no step committed": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 20, 25, 4)
			in.addSurvivor("y", "az", 22, 22, 4)
			in.addMark("az", 23, 5)
		}, []string{"az y 22 lost=1 unproven=3"}},
		"a mark behind the archive proves no term": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 10, 23, 4)
			in.addMark("az", 10, 4)
		}, []string{"az archive 20 unproven=3"}},
		"an unconfirmed replica of a later term proves no step of a deposed leader committed": {func(in *planInput) {
			in.addSurvivor("x", "az", 20, 25, 4)
			in.addSurvivor("y", "az", 23, 23, 5).IsUnconfirmed = true
		}, []string{"az x 20 lost=3 unproven=5"}},
		"the log of a deposed leader does not displace a later term": {func(in *planInput) {
			in.addSurvivor("x", "az", 11, 30, 4)
			in.addSurvivor("y", "az", 10, 12, 5)
			in.addMark("az", 12, 5)
		}, []string{"az y 12 unproven=18"}},
		"a replica behind a split supplies only the right side": {func(in *planInput) {
			in.addState("az", 5)
			in.addSurvivor("x", "az", 10, 10, 4)
			in.addSurvivor("y", "am", 30, 30, 4)
		}, []string{"am y 30", "mz x 10"}},
		"an archived right side is newer than a split in a log": {func(in *planInput) {
			in.addSurvivor("x", "az", 10, 30, 4).Splits = []*pb.UnappliedSplit{
				{Key: parseSpan("tz").Start, Progress: 12}, {Key: parseSpan("mt").Start, Progress: 14}}
			in.addState("tz", 13)
			in.addMark("am", 30, 4)
		}, []string{"am x 30", "mt x 14", "tz archive 13"}},
		"a split that is not proven committed is not applied": {func(in *planInput) {
			in.addSurvivor("x", "az", 10, 30, 4).Splits = []*pb.UnappliedSplit{
				{Key: parseSpan("tz").Start, Progress: 12}, {Key: parseSpan("mt").Start, Progress: 14}}
			in.addMark("at", 13, 4)
		}, []string{"at x 13 unproven=17", "tz x 12"}},
		"a source is narrowed to the requested keys, and older boundaries are dropped": {func(in *planInput) {
			in.addState("0~", 20).History.Epoch = firstEpoch
			in.addState("am", 30)
		}, []string{"az archive 20"}},
		"damaged, unconfirmed and failed replicas are avoided": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 22, 22, 5).IsDamaged = true
			in.addSurvivor("y", "az", 22, 22, 5).IsUnconfirmed = true
			in.addSurvivor("z", "az", 22, 22, 5)
			in.request.FailedSources = []*pb.RebuildSource{{Address: "z", RangeId: 'a'}}
		}, []string{"az archive 20 lost=2"}},
		"an unconfirmed source and no source are defects": {func(in *planInput) {
			in.addSurvivor("x", "am", 22, 22, 5).IsUnconfirmed = true
		}, []string{"am x 22 defects=1", "mz none 0 defects=1"}},
		"a diverged replica is avoided, with a defect": {func(in *planInput) {
			in.addState("az", 20)
			in.addSurvivor("x", "az", 30, 30, 9).History.Eras = forkedEras
			in.addMark("az", 20, 5)
		}, []string{"az archive 20 defects=1"}},
		"an archived history that a restart abandoned is ignored": {func(in *planInput) {
			in.addState("az", 15)
			in.addState("az", 12).History.Eras = forkedEras
			in.addMark("az", 12, 5).Eras = forkedEras
		}, []string{"az archive 12"}},
		"an archived history that has served later is not ignored": {func(in *planInput) {
			in.addState("az", 15).WallUs--
			in.addState("az", 12).History.Eras = forkedEras
			in.addMark("az", 15, 5)
		}, []string{"az archive 15 defects=1"}},
		"the common prefix is preferred to an abandoned history": {func(in *planInput) {
			in.addSurvivor("x", "az", 10, 10, 5)
			in.addState("az", 12).History.Eras = forkedEras
			in.addMark("az", 15, 5)
		}, []string{"az x 10 lost=5 defects=1"}},
		"a gap is a defect of its range, but not of a right side": {func(in *planInput) {
			in.addState("az", 20)
			in.addState("mz", 25)
			in.addGap("az", 0, 40, 0)
		}, []string{"am archive 20 defects=1", "mz archive 25"}},
		"archived writes whose blobs have left no trace are a defect": {func(in *planInput) {
			in.addState("am", 20)
			in.addState("mz", 20)
			in.addMark("am", 30, 5).ArchivedProgress = 20
			in.addMark("mz", 30, 5).ArchivedProgress = 21
		}, []string{"am archive 20 lost=10", "mz archive 20 lost=10 defects=1"}},
		"any witness can prove that later writes were archived": {func(in *planInput) {
			in.addState("az", 20)
			earlier := in.addMark("az", 30, 6).CloneVT()
			earlier.Term, earlier.ArchivedProgress = 5, 30
			in.otherAnswers = []*pb.WitnessFenceResponse{{Marks: []*pb.Mark{earlier}}}
		}, []string{"az archive 20 lost=10 defects=1"}},
		"two absent storage nodes may have served alone": {func(in *planInput) {
			in.addState("az", 20)
			in.addMark("az", 20, 5)
			in.absentCount = 2
		}, []string{"az archive 20 defects=1"}},
		"an absent storage node may have served with one that has lost its marks": {func(in *planInput) {
			in.addState("am", 20)
			in.addState("mz", 20)
			in.addMark("am", 20, 5)
			in.absentCount, in.otherAnswers = 1, []*pb.WitnessFenceResponse{{Marks: []*pb.Mark{in.addMark("mz", 20, 5)}}}
		}, []string{"am archive 20 defects=1", "mz archive 20"}},
		"a replica closes a gap": {func(in *planInput) {
			in.addState("az", 20)
			in.addGap("az", 0, 40, 0)
			in.addSurvivor("x", "az", 40, 40, 5)
		}, []string{"az x 40"}},
		"a tail without its split is a defect only beyond the lag": {func(in *planInput) {
			in.addState("am", 20)
			in.addState("mz", 20)
			in.addGap("fm", 0, 22, testWallUs+2e6)
			in.addGap("tz", 0, 22, testWallUs+11e6)
		}, []string{"am archive 20", "mz archive 20 defects=1"}},
		"a tail after a backward clock step is beyond the lag": {func(in *planInput) {
			in.addState("az", 20)
			in.addGap("az", 0, 40, testWallUs-900e6)
		}, []string{"az archive 20 defects=1"}},
		"a step of the cluster time that cancels a gap does not hide it": {func(in *planInput) {
			in.addState("az", 20)
			in.addGap("az", 0, 40, testWallUs)
			in.cover.Gaps[0].UptimeUs = 900e6
		}, []string{"az archive 20 defects=1"}},
		"a later epoch without a base is a defect": {func(in *planInput) {
			in.addState("az", 20)
			mark := in.addMark("az", 21, 2)
			mark.Epoch, mark.Eras = firstEpoch, []*pb.Era{{Id: 3, StartProgress: 20}}
			in.addGap("az", firstEpoch, 21, 0)
		}, []string{"az archive 20 lost=1 defects=2"}},
		"a later epoch without a base is a defect although an old disk has more progress": {func(in *planInput) {
			in.addSurvivor("x", "az", 50, 50, 5)
			mark := in.addMark("az", 25, 2)
			mark.Epoch, mark.Eras = firstEpoch, []*pb.Era{{Id: 3, StartProgress: 20}}
		}, []string{"az x 50 lost=5 defects=1"}},
		"the shorter history of a late witness is a defect": {func(in *planInput) {
			in.addState("az", 12).WallUs--
			in.addState("az", 15).History.Eras = forkedEras
			in.addSurvivor("x", "az", 15, 15, 5).History = &pb.History{Eras: forkedEras,
				ForgottenMark: &pb.Mark{StartKey: parseSpan("az").Start, EndKey: parseSpan("az").End, EraId: 1, Progress: 12}}
			in.addMark("az", 12, 4)
			in.addMark("az", 15, 5).Eras = forkedEras
		}, []string{"az x 15 defects=1"}},
		"an unreadable tail is a defect unless the witnesses know nothing later": {func(in *planInput) {
			in.cover.Defects = []string{"unreadable"}
			in.addState("af", 20)
			in.addState("fm", 20)
			in.addState("mz", 20)
			in.addMark("af", 20, 5)
			in.addMark("fm", 21, 5)
		}, []string{"af archive 20", "fm archive 20 lost=1 defects=1", "mz archive 20 defects=1"}},
	} {
		t.Run(name, func(t *testing.T) {
			in := &planInput{request: pb.PlanRequest{Spans: []*pb.Mark{witness.MakeFence(parseSpan("az"), 0)}}}
			test.addInputs(in)
			var actual []string
			for _, plan := range in.planRanges() {
				actual = append(actual, describePlan(plan))
				require.Equal(t, plan.Progress+1, plan.FirstUncertainProgress)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestPlanIgnoresTheFutureTimesOfSupersededStates(t *testing.T) {
	in := &planInput{request: pb.PlanRequest{Spans: []*pb.Mark{witness.MakeFence(parseSpan("az"), 0)}}}
	formerEpoch, earlier, last := in.addState("az", 30), in.addState("az", 10), in.addState("az", 20)
	earlier.History.Epoch, last.History.Epoch = firstEpoch, firstEpoch
	formerEpoch.WallUs, earlier.WallUs = 2*testWallUs, 3*testWallUs
	require.EqualValues(t, testWallUs, in.planRanges()[0].ArchivedAtUs)
}

func TestPlanStatesALowerBoundOfTheRealTime(t *testing.T) {
	in := &planInput{request: pb.PlanRequest{Spans: []*pb.Mark{witness.MakeFence(parseSpan("az"), 0)}}}
	in.addState("az", 20).UnverifiedOffsetUs = 600e6
	require.EqualValues(t, testWallUs-600e6, in.planRanges()[0].ArchivedAtUs)
}

func TestPlanWithoutSourcesSeparatesKeySpaces(t *testing.T) {
	var actual []keys.Span
	for _, plan := range planRanges(&pb.PlanRequest{Spans: []*pb.Mark{witness.MakeFence(keys.GetFullSpan(), 0)}}, &archive.Cover{}, nil) {
		actual = append(actual, witness.GetSpan(plan))
	}
	require.Equal(t, []keys.Span{keys.SpaceSystem.GetSpan(), keys.SpaceVolume.GetSpan(), keys.SpaceObject.GetSpan()}, actual)
}
