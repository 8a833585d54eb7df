package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// The deleted bucket and its successor are in different ranges, each with its own sequence.
func TestInheritedVersionIDIsNotAllocatedAgain(t *testing.T) {
	config := &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED}
	predecessor := configureBucket(t, objectstatetest.NewStore(t), config)
	successor := configureBucket(t, objectstatetest.NewStore(t), config)
	addMarker := func(store *objectstatetest.Store, token *pb.RequestToken) uint64 {
		command := &pb.Command{Time: makeTime(0), Token: token, Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
		return applySuccessfully(t, store, "key", command).Version.Id.Sequence
	}
	token := &pb.RequestToken{Id: make([]byte, object.IDSize), WindowUs: hour, StartedUptimeUs: startUptime}
	original := addMarker(predecessor, token)

	page := predecessor.RunQuery(makeKey(""), &pb.Query{Operation: &pb.Query_ScanTokens{ScanTokens: &pb.ScanTokens{}}}).TokenPage
	applySuccessfully(t, successor, "key", &pb.Command{
		Time: makeTime(0), Operation: &pb.Command_InheritTokens{InheritTokens: &pb.TokenRecords{Records: page.Records}},
	})
	successor.RestartStore()
	require.Equal(t, original, addMarker(successor, token))
	require.Greater(t, addMarker(successor, nil), original)
}
