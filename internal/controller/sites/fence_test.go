package sites

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// unfencedTerm is a term whose system range accepts no fence.
type unfencedTerm struct {
	Term
	Metadata
	ctx context.Context
}

func (t unfencedTerm) GetContext() context.Context                { return t.ctx }
func (unfencedTerm) StartTask(task func())                        { go task() }
func (unfencedTerm) LogAudit(string, ...any)                      {}
func (unfencedTerm) ReadView(func(statemachine.View) error) error { return nil }

func (unfencedTerm) CallController(ctx context.Context, _ *pb.ControlRequest) (*pb.ControlResponse, error) {
	<-ctx.Done()
	return nil, object.ServiceUnavailable
}

func (t unfencedTerm) ConfirmState(context.Context) (*term.State, error) { return nil, t.ctx.Err() }

func TestBucketWhoseFenceHasNotBegunIsNotReportedAsFenced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		fake := unfencedTerm{ctx: t.Context()}
		manager := &Manager{Options: Options{Term: fake, Metadata: fake}, contacts: map[string]*contact{"b": {succeededAt: time.Now()}}}
		a := &agent{manager: manager}
		link := &pb.Link{Peer: "b", Role: pb.LinkRole_LINK_ROLE_PRIMARY}
		a.setAssignment(assignment{bucket: &pb.Bucket{Config: &pb.BucketConfig{Link: link}}, peer: &pb.Peer{SealedIssuedKey: []byte("sealed")}})
		a.observePeer(&pb.LinkState{Name: &pb.LinkName{Epoch: 1}, Role: pb.LinkRole_LINK_ROLE_PRIMARY})
		time.Sleep(2 * fenceTimeout)
		status := a.getStatus()
		require.Equal(t, pb.LinkRole_LINK_ROLE_PRIMARY, status.Link.Role)
		require.Contains(t, status.Pull.BlockingReason, "is not fenced yet")
	})
}
