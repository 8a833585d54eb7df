package objectstate

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Below cluster version 3, apply raises a bounded PutRetention to the COMPLIANCE default, which nobody can undo. A logged
// command keeps that effect, so the leader keeps the command of an old gateway out of the log.

var putRetentionFieldNumber = (&pb.Command{}).ProtoReflect().Descriptor().Fields().ByName("put_retention").Number()

// DecodeOldRetentionChange returns nil unless encoded is a bounded PutRetention below cluster version 3. It decodes no other operation.
func DecodeOldRetentionChange(encoded []byte) *pb.Command {
	if !hasAnyField(encoded, putRetentionFieldNumber) {
		return nil
	}
	command := &pb.Command{}
	if command.UnmarshalVT(encoded) != nil || !command.IsRetentionBounded || command.RequiredVersion >= clusterversion.Version3 {
		return nil
	}
	return command
}

// WouldRaiseRetention reports whether a result of DecodeOldRetentionChange may store more than it asks for in the state
// of view. It does not close the view.
func WouldRaiseRetention(view statemachine.View, key keys.RangeKey, command *pb.Command) (bool, error) {
	r, err := newViewReader(view)
	if err != nil {
		return false, err
	}
	wouldRaise, bucket, requested := false, r.readBucket(key), command.GetPutRetention().GetRetention()
	if v, _ := r.findVersion(key, command.GetPutRetention().GetVersion()); v != nil && requested != nil && bucket != nil && hasComplianceDefault(bucket) {
		now := observeTime(r.state, command.Time)
		minRetainUntil := object.AddPeriod(min(v.getCommitWall(), now.latestWall), object.GetDefaultPeriod(bucket))
		wouldRaise = minRetainUntil > now.wall && !requested.EqualVT(raiseRetention(requested, minRetainUntil))
	}
	return wouldRaise, r.releaseView()
}
