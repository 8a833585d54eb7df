package sites

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

// promotedRange is the only range of a bucket, and its controller. Its inbox has finished one change.
type promotedRange struct {
	pendingRemovalRange
	link               *pb.Link
	appliedChangeCount int64
	// losesChange makes the range lose its change just before that is archived.
	losesChange bool
}

func (r *promotedRange) Query(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	cursor, _ := (&pb.PullCursor{Position: &pb.FeedPosition{}}).MarshalVT()
	progress, _ := (&pb.PullProgress{ChangeCount: 1}).MarshalVT()
	control := &pb.LinkControl{LastPage: 1, ReleasedPage: 1, FinishedPage: 1, Cursor: cursor, ReleasedProgress: progress, FinishedProgress: progress}
	return &pb.QueryResult{Link: &pb.LinkResult{NextKey: r.endKey, Control: control, AppliedChangeCount: r.appliedChangeCount}}, nil
}

func (r *promotedRange) WaitUntilArchived(context.Context, keys.RangeKey) (keys.RangeKey, error) {
	if r.losesChange {
		r.appliedChangeCount = 0
	}
	return r.endKey, nil
}

func (r *promotedRange) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	r.link = request.GetChangeBucket().GetChangeLink().GetLink()
	return &pb.ControlResponse{}, nil
}

var errTermEnded = errors.New("the term has ended")

// endingTerm ends before the agents reflect a change.
type endingTerm struct{ Term }

func (endingTerm) LogAudit(string, ...any)                           {}
func (endingTerm) GetContext() context.Context                       { return context.Background() }
func (endingTerm) ConfirmState(context.Context) (*term.State, error) { return nil, errTermEnded }

func (endingTerm) GetState() *term.State {
	return &term.State{Config: &pb.ClusterConfig{ClusterVersion: clusterversion.Latest}}
}

func TestPromotionTakesItsEpochOnlyIfTheBucketIsStillComplete(t *testing.T) {
	t.Parallel()
	const bucketID, secondary, promoting = 1, pb.LinkRole_LINK_ROLE_SECONDARY, pb.LinkRole_LINK_ROLE_PROMOTING
	formerPromotion := &pb.Promotion{DivergedCount: 7}
	for name, test := range map[string]struct {
		losesChange    bool
		recoveryNumber uint64
		expectedLink   *pb.Link
	}{
		"no loss":    {false, 0, &pb.Link{Role: promoting, Epoch: 4, IsComplete: true, Promotion: &pb.Promotion{IsForced: true}}},
		"a loss":     {true, 0, &pb.Link{Role: secondary, Epoch: 2, Promotion: formerPromotion}},
		"a recovery": {false, 1, &pb.Link{Role: secondary, Epoch: 2, Promotion: formerPromotion}},
	} {
		ranges := &promotedRange{appliedChangeCount: 1, losesChange: test.losesChange}
		ranges.endKey, ranges.link = keys.GetBucketSpan(bucketID).End, &pb.Link{Role: secondary, Epoch: 2, IsComplete: true, Promotion: formerPromotion}
		// Each step is that of another controller.
		makeRun := func(recoveryNumber uint64) *run {
			options := Options{Term: endingTerm{}, Metadata: ranges, Logger: slog.New(slog.DiscardHandler), GetTime: func() *pb.CommandTime { return nil }}
			s := assignment{bucket: &pb.Bucket{Id: bucketID, Config: &pb.BucketConfig{Link: ranges.link}}, recoveryNumber: recoveryNumber}
			return &run{agent: &agent{manager: &Manager{Options: options}, bucketID: bucketID, assignment: s, monitor: site.NewMonitor()}, assignment: s}
		}
		require.ErrorIs(t, makeRun(0).beginPromotion(t.Context(), &pb.Promote{IsForced: true}), errTermEnded, name)
		require.Equal(t, promoting, ranges.link.Role, name)
		require.EqualValues(t, 2, ranges.link.Epoch, name)
		require.ErrorIs(t, makeRun(test.recoveryNumber).finishPromotion(t.Context()), errTermEnded, name)
		require.True(t, test.expectedLink.EqualVT(ranges.link), "%s: %v", name, ranges.link)
	}
}
