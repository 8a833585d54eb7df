package continuity

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
)

// electionTimeout bounds how long the system range waits for other ranges that have no leader.
const electionTimeout = 2 * time.Second

var checkRanges = rpc.NewMethod[pb.WitnessList, pb.RangeCheck](182, rpc.LaneBackground)

// checkTier fails if the system range must not resume, although it is not behind its witnesses. A copy
// of its disks may hold its last time sample and still lack writes of other ranges. If it resumed on that
// copy, its next samples would outdate the newer disks, and putting those back would not help.
func (r *resumer) checkTier(ctx context.Context, system *replica.RangeHistory, nodes []*pb.NodeStatus, list *pb.WitnessList) error {
	if len(list.Witnesses) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *pb.NodeStatus) bool {
		return node.Report.Role != pb.NodeRole_NODE_ROLE_METADATA
	})
	answers := make(chan *pb.RangeCheck, len(nodes))
	for _, node := range nodes {
		go func() {
			// A node that does not answer leads no range that could resume.
			answer, _ := checkRanges.Call(ctx, r.Client, node.Report.Address, list)
			answers <- answer
		}()
	}
	var isRolledBack, isElecting bool
	for range nodes {
		answer := <-answers
		isRolledBack, isElecting = isRolledBack || answer.GetIsRolledBack(), isElecting || answer.GetIsElecting()
	}
	if r.checkedTerm != system.Term {
		r.checkedTerm, r.checkedAt = system.Term, time.Now()
	}
	switch {
	case isRolledBack:
		return errors.New("other ranges were rolled back, and the system range may be on copies of the same age")
	case isElecting && time.Since(r.checkedAt) < electionTimeout:
		return errors.New("other ranges are electing their leaders")
	default:
		return nil
	}
}

// checkLocalRanges compares the waiting ranges that the store leads with their witnesses, and resumes none.
func (w *Worker) checkLocalRanges(ctx context.Context, list *pb.WitnessList) (*pb.RangeCheck, error) {
	check, storeID := &pb.RangeCheck{}, w.Store.GetIdentity().StoreId
	reports, histories := w.Store.ListReplicas(), w.Store.ListHistories()
	decidedCount := len(histories)
	for _, report := range reports {
		if leaderID := report.Location.LeaderStoreId; leaderID != 0 && leaderID != storeID {
			decidedCount++
		}
	}
	check.IsElecting = decidedCount < len(reports)
	check.IsRolledBack = slices.ContainsFunc(histories, func(history replica.RangeHistory) bool {
		return history.History.GetForgottenMark().GetBlocksSystemRange() && !history.IsResumable()
	})
	waiting := slices.DeleteFunc(histories, func(history replica.RangeHistory) bool {
		return !history.IsResumable()
	})
	if len(waiting) == 0 {
		return check, nil
	}
	// A minority of the witnesses may still have reported a conflict.
	answers := w.collectWitnessAnswers(ctx, list, waiting)
	for _, mark := range answers.Conflicts {
		mark.BlocksSystemRange, check.IsRolledBack = true, true
	}
	w.reportConflicts(answers.Conflicts)
	return check, nil
}
