package continuity

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/wakeup"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	resumeInterval = 100 * time.Millisecond
	logInterval    = 10 * time.Second
	// quarantineMargin covers write IDs that are ahead of the cluster's uptime, which may have lost its last
	// samples too, and which a gateway extrapolates until its configuration expires.
	quarantineMargin = 7 * time.Second
	// skippedVolumeCount is how many volume IDs are skipped for each storage node that has not answered.
	skippedVolumeCount = 16
)

// resumer resumes the system range, or all other ranges.
type resumer struct {
	*Worker
	isSystem bool
	wakeup   wakeup.Signal
	loggedAt time.Time
	// checkedAt is when checkTier first ran in the Raft term checkedTerm.
	checkedTerm uint64
	checkedAt   time.Time
}

// answerSet is what the witnesses have answered.
type answerSet struct {
	replica.WitnessAnswers
	answerCount     int
	highestVolumeID uint64
	// silentAddresses were asked and have not answered.
	silentAddresses []string
}

func (r *resumer) runResumer(ctx context.Context) {
	for waitForNotification(ctx, r.wakeup, time.Hour) {
		for waiting := r.listWaitingRanges(); len(waiting) > 0 && ctx.Err() == nil; waiting = r.listWaitingRanges() {
			if err := r.resumeRanges(ctx, waiting); err != nil && ctx.Err() == nil && time.Since(r.loggedAt) > logInterval {
				r.loggedAt = time.Now()
				r.Logger.Info("restarted ranges wait for their witnesses", "range_count", len(waiting), "cause", err)
			}
			_ = clock.WaitForDuration(ctx, resumeInterval) // The loop checks ctx.
		}
	}
}

func (r *resumer) listWaitingRanges() []replica.RangeHistory {
	return slices.DeleteFunc(r.Store.ListHistories(), func(history replica.RangeHistory) bool {
		return !history.IsResumable() || isSystemRange(&history) != r.isSystem
	})
}

func (r *resumer) resumeRanges(ctx context.Context, waiting []replica.RangeHistory) (err error) {
	var nodes []*pb.NodeStatus
	var list *pb.WitnessList
	if r.isSystem {
		nodes, list, err = r.readNodes(ctx, &waiting[0])
	} else {
		list, err = r.fetchWitnesses(ctx, math.MaxInt32)
	}
	if err != nil {
		return err
	}
	answers := r.collectWitnessAnswers(ctx, list, waiting)
	r.reportConflicts(answers.Conflicts)
	for index := range waiting {
		history := &waiting[index]
		if !history.MayResume(answers.WitnessAnswers) {
			err = fmt.Errorf("%d witnesses answer, with %d conflicts; silent: %v", answers.answerCount,
				len(answers.Conflicts), answers.silentAddresses[:min(len(answers.silentAddresses), witness.MaxCount)])
			continue
		}
		key, command, refusal := r.makeResumeCommand(history, answers.highestVolumeID)
		if refusal == nil && r.isSystem {
			refusal = r.checkTier(ctx, history, nodes, list)
		}
		if refusal != nil {
			err = refusal
			continue
		}
		r.Store.ResumeRange(history, key, command)
	}
	return err
}

// readNodes reads the records of the system range, which has no controller yet.
func (r *resumer) readNodes(ctx context.Context, system *replica.RangeHistory) ([]*pb.NodeStatus, *pb.WitnessList, error) {
	view, err := r.Store.ReadReplica(ctx, system.Range.RangeId, 0, keys.MakeSystemKey())
	if err != nil {
		return nil, nil, err
	}
	state, stateErr := systemstate.ReadState(view)
	records, err := systemstate.ReadNodes(view)
	nodes := make([]*pb.NodeStatus, len(records))
	for index, record := range records {
		nodes[index] = &pb.NodeStatus{Report: record.Report, State: record.State}
	}
	return nodes, witness.ListWitnesses(state.GetWitnessSet(), nodes, len(nodes)), errors.Join(stateErr, err, view.Iterator.Close())
}

func (w *Worker) collectWitnessAnswers(ctx context.Context, list *pb.WitnessList, histories []replica.RangeHistory) *answerSet {
	claims := make([]*pb.Claim, len(histories))
	for index := range histories {
		claims[index] = histories[index].MakeClaim()
	}
	check := w.checkClaims(ctx, list, claims, witness.RuleMajority, witness.MinorityTimeout)
	answers := &answerSet{answerCount: len(check.responses), silentAddresses: check.silentAddresses}
	answers.HasMajority, answers.Conflicts = check.hasQuorum, check.conflicts
	answers.IsComplete = check.hasQuorum && len(check.silentAddresses) == 0
	for _, response := range check.responses {
		answers.highestVolumeID = max(answers.highestVolumeID, response.HighestVolumeId)
	}
	answers.highestVolumeID += skippedVolumeCount * uint64(max(0, len(list.GetWitnesses())-answers.answerCount))
	return answers
}

// makeResumeCommand returns the command, if any, that makes the loss of unwitnessed commands harmless.
func (r *resumer) makeResumeCommand(history *replica.RangeHistory, highestVolumeID uint64) (_ keys.RangeKey, command []byte, err error) {
	span := witness.GetSpan(history.Range)
	switch volumeKey := keys.MakeVolumeKey(highestVolumeID); {
	case history.IsRebuilt():
		mark := &pb.MarkRecovered{Epoch: history.History.Epoch, HighestVolumeId: highestVolumeID}
		command, err = encodeRecoveryMark(span.Start.GetSpace(), mark)
		return span.Start, command, err
	case history.History == nil || history.IsIntact:
		// The range is new, has served only with a release that had no witnesses, or has lost nothing.
		return nil, nil, nil
	case span.Contains(volumeKey) && highestVolumeID != 0:
		// The planner allocates above the highest record. The tombstone has no effect if the record exists.
		tombstone := &pb.Volume{Id: highestVolumeID, Generation: 1, IsSealed: true, IsSwept: true}
		command, err = clusterversion.EncodeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_PutVolume{PutVolume: tombstone}}, resumeCommandVersion)
		return volumeKey, command, err
	case span.Start.GetSpace() != keys.SpaceObject:
		return nil, nil, nil
	}
	now, settings := r.Cluster.GetTime(), r.Cluster.GetSettings()
	if now == nil || settings == nil {
		return nil, nil, errors.New("the node has no cluster time yet")
	}
	state, err := objectstate.DecodeState(history.MachineState)
	if err != nil {
		return nil, nil, err
	}
	// A lost command came after the range's last one, for a write that had begun within the commit floor and
	// had not settled. The settled uptime has stood still since the range stopped.
	quarantine := &pb.UptimeInterval{
		StartUs: max(state.UptimeUs-settings.CommitFloorUs-quarantineMargin.Microseconds(), r.Cluster.GetSettledUptime()),
		EndUs:   max(state.UptimeUs, now.UptimeUs+now.ElapsedUs) + quarantineMargin.Microseconds(),
	}
	operation := &pb.Command_ResumeRange{ResumeRange: &pb.ResumeRange{Quarantine: quarantine}}
	command, err = clusterversion.EncodeCommand(&pb.Command{Operation: operation}, resumeCommandVersion)
	return span.Start, command, err
}

// resumeCommandVersion is low because a range resumes before its data is migrated, and before its node knows the
// cluster version.
const resumeCommandVersion = clusterversion.Version2

func encodeRecoveryMark(space keys.Space, mark *pb.MarkRecovered) ([]byte, error) {
	if space == keys.SpaceObject {
		operation := &pb.Command_MarkRecovered{MarkRecovered: mark}
		return clusterversion.EncodeCommand(&pb.Command{Operation: operation}, clusterversion.Version3)
	}
	operation := &pb.SystemCommand_MarkRecovered{MarkRecovered: mark}
	return clusterversion.EncodeCommand(&pb.SystemCommand{Operation: operation}, clusterversion.Version3)
}
