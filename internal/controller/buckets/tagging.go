package buckets

import (
	"crypto/rand"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// At cluster version 5, a change of the tags erases the lifecycle rules of a bucket that lacks the current limits of its account.
// A logged command keeps its effect, so the controller never proposes one in that state.

// ProposeAccountCommand commits a command that may change the limits of an account.
func (c *Coordinator) ProposeAccountCommand(command *pb.SystemCommand) (*pb.SystemResult, error) {
	c.limitsMutex.RLock()
	defer c.limitsMutex.RUnlock()
	return c.term.ProposeCommand(command)
}

// proposeBucketChange may return another pending change of the bucket, after which the caller proposes begin again.
func (c *Coordinator) proposeBucketChange(begin *pb.BeginBucketChange) (*pb.SystemResult, error) {
	if err := c.omitAmbiguousRequester(begin); err != nil {
		return nil, err
	}
	// The term can learn of version 5 later than the system range, so version 4 takes this path too.
	if name := begin.Change.GetName(); begin.Change.GetSetTags() != nil && c.term.GetClusterVersion() < clusterversion.Version6 {
		c.limitsMutex.Lock()
		defer c.limitsMutex.Unlock()
		var isOutdated bool
		if err := c.term.ReadView(func(view statemachine.View) (err error) {
			isOutdated, err = systemstate.HasOutdatedLimits(view, name)
			return err
		}); err != nil {
			return nil, err
		}
		if isOutdated {
			begin.Change, begin.Requester = MakeLimitsRefresh(name), &pb.BucketRequester{}
		}
	}
	return c.term.ProposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_BeginBucketChange{BeginBucketChange: begin}})
}

// MakeLimitsRefresh returns the change that gives a bucket the current limits of its account.
func MakeLimitsRefresh(name string) *pb.BucketChange {
	return &pb.BucketChange{Name: name, RequestId: []byte(rand.Text()), Change: &pb.BucketChange_RefreshAccountLimits{RefreshAccountLimits: true}}
}
