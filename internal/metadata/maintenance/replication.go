package maintenance

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// checkpointTimeout bounds the wait for a secondary to pass a new checkpoint. A slower one is asked again in the next pass.
	checkpointTimeout      = 5 * time.Second
	checkpointPollInterval = 500 * time.Millisecond
)

// Controller is *metadataclient.Client.
type Controller interface {
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
}

// feedCheckpoint says that every cut above round has the versions that were created until uptime.
type feedCheckpoint struct {
	round  uint64
	uptime int64
}

// replicationFilter keeps the lifecycle steps of one pass from removing versions that a secondary lacks.
type replicationFilter struct {
	*Worker
	bucketID uint64
	// The secondary has the versions that were created until replicatedUptime. With isBehind, the pass does not ask it again.
	replicatedUptime int64
	isBehind         bool
}

func (f *replicationFilter) filterStep(ctx context.Context, step *objectstate.Step) {
	if bucketID, _, _ := step.Key.ParseObjectKey(); bucketID != f.bucketID {
		*f = replicationFilter{Worker: f.Worker, bucketID: bucketID}
	}
	if requiredUptime := step.GetRequiredUptime(); requiredUptime > f.replicatedUptime && !f.isBehind {
		f.replicatedUptime = f.findReplicatedUptime(ctx, f.bucketID, requiredUptime)
		f.isBehind = f.replicatedUptime < requiredUptime
	}
	step.OmitUnreplicated(f.replicatedUptime)
}

// findReplicatedUptime returns the uptime of a checkpoint that the secondary has passed, or 0. It replaces such a checkpoint
// if that precedes requiredUptime.
func (w *Worker) findReplicatedUptime(ctx context.Context, bucketID uint64, requiredUptime int64) (replicatedUptime int64) {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	if stored, found := w.checkpoints.Load(bucketID); found {
		checkpoint := stored.(feedCheckpoint)
		if w.readSecondaryRound(ctx, bucketID) <= checkpoint.round {
			// An idle feed needs a request for its next cut, and the first one may have been lost.
			_, _ = w.options.Feeds.RequestRound(ctx, bucketID)
			return 0
		}
		if replicatedUptime = checkpoint.uptime; replicatedUptime >= requiredUptime {
			return replicatedUptime
		}
	}
	uptime, reportedRound := w.options.Cluster.GetTime().GetUptimeUs(), w.readSecondaryRound(ctx, bucketID)
	control, err := w.options.Feeds.RequestRound(ctx, bucketID)
	// A cut of a history that this site has lost would pass the checkpoint. One that is not reported yet can be such a cut too.
	if err != nil || reportedRound == 0 || reportedRound > control.Round {
		return replicatedUptime
	}
	w.checkpoints.Store(bucketID, feedCheckpoint{control.Round, uptime})
	for clock.WaitForDuration(ctx, checkpointPollInterval) == nil {
		if w.readSecondaryRound(ctx, bucketID) > control.Round {
			return uptime
		}
	}
	return replicatedUptime
}

// readSecondaryRound returns the round of the last cut of this site that a complete secondary has reported, or 0.
func (w *Worker) readSecondaryRound(ctx context.Context, bucketID uint64) uint64 {
	request := &pb.SiteRequest{BucketId: bucketID, Operation: &pb.SiteRequest_GetStatus{GetStatus: &pb.Empty{}}}
	// Without an answer, the versions stay.
	response, _ := w.options.Controller.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Site{Site: request}})
	for _, status := range response.GetSite().GetLinks() {
		if status.BucketId == bucketID && status.Link.Role == pb.LinkRole_LINK_ROLE_PRIMARY && status.Pull.IsComplete && status.Pull.CutEpoch == status.Link.Epoch {
			return status.Pull.Cut.GetRound()
		}
	}
	return 0
}
