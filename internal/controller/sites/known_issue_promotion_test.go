package sites

import (
	"context"
	"errors"
	"testing"

	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// promotedRange is the only range of a bucket, and its controller. It has no diverged version and no copy.
type promotedRange struct {
	pendingRemovalRange
	requestedLink *pb.Link
}

func (r *promotedRange) Query(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	return &pb.QueryResult{Link: &pb.LinkResult{NextKey: r.endKey, Control: &pb.LinkControl{}}}, nil
}

func (*promotedRange) WaitUntilArchived(context.Context, keys.RangeKey) (result keys.RangeKey, _ error) {
	return result, nil
}

func (r *promotedRange) CallController(_ context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error) {
	r.requestedLink = request.GetChangeBucket().GetChangeLink().GetLink()
	return &pb.ControlResponse{}, nil
}

// endingTerm ends before the agents reflect a change.
type endingTerm struct{ emptyTerm }

func (endingTerm) LogAudit(string, ...any)     {}
func (endingTerm) GetContext() context.Context { return context.Background() }

func (endingTerm) ConfirmState(context.Context) (*term.State, error) {
	return nil, errors.New("the term has ended")
}

// A promotion without --force begins only with a complete link, so this one has found a loss since then.
func TestKnownIssuePromotionContinuesAfterItHasFoundALoss(t *testing.T) {
	t.Parallel()
	const bucketID = 1
	ranges := &promotedRange{pendingRemovalRange: pendingRemovalRange{endKey: keys.GetBucketSpan(bucketID).End}}
	getTime := func() *pb.CommandTime { return &pb.CommandTime{} }
	link := &pb.Link{Role: pb.LinkRole_LINK_ROLE_PROMOTING, IsComplete: false, Promotion: &pb.Promotion{StartPosition: &pb.FeedPosition{}}}
	r := &run{
		agent:      &agent{manager: &Manager{Options: Options{Term: endingTerm{}, Metadata: ranges, GetTime: getTime}}, bucketID: bucketID},
		assignment: assignment{bucket: &pb.Bucket{Id: bucketID, Name: "bucket", Config: &pb.BucketConfig{Link: link}}},
	}
	t.Log(r.finishPromotion(t.Context()))
	knownissue.RequireSymptom(t, ranges.requestedLink.GetRole() == pb.LinkRole_LINK_ROLE_PRIMARY, "a planned promotion makes an incomplete bucket primary")
}
