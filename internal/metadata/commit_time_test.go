package metadata

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
)

func makeCommitTime() *pb.CommitTime {
	now := time.Now().UnixMicro()
	return &pb.CommitTime{EarliestWallUs: now, LatestWallUs: now, LatestUptimeUs: time.Hour.Microseconds()}
}

func newTestStamper() *CommitStamper {
	return &CommitStamper{GetTime: makeCommitTime, GetClusterVersion: func() clusterversion.Version { return clusterversion.Fourth }}
}

func makeStampablePut() *pb.Command {
	command := objectstatetest.NewPut(&pb.CommandTime{WallUs: time.Now().UnixMicro()}, objectstatetest.NewPart(1, 0, 1, 1), nil)
	command.RequiredVersion = clusterversion.Fourth
	return command
}

func TestDelayedCommandHasTheTimeOfItsLeader(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		command := makeStampablePut()
		time.Sleep(14 * time.Second)
		sentAt := time.Now()
		require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, command))
		query, err := (&pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}).MarshalVT()
		require.NoError(t, err)
		request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: testKey, Body: query}
		response, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
		require.NoError(t, err)
		var result pb.QueryResult
		require.NoError(t, result.UnmarshalVT(response.Body))
		require.WithinRange(t, time.UnixMicro(result.Version.LastModifiedUs), sentAt.Truncate(time.Millisecond), time.Now())
	})
}

func TestReadWaitsForTheEarlierStampedCommandsOfItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stamper, command := newTestStamper(), objectstatetest.NewRequest(t, nil, makeStampablePut()).Command
		stampCommand := func() replica.ResultReceiver {
			_, receiver := stamper.StampCommand(testKey, command, replica.ResultFunc(func([]byte, error) {}))
			return receiver
		}
		started := make(chan struct{}, 1)
		startRead := func() { started <- struct{}{} }
		first, second := stampCommand(), stampCommand()
		require.False(t, stamper.TryDeferRead(keys.MakeObjectKey(testBucketID, "other"), startRead))
		require.True(t, stamper.TryDeferRead(testKey, startRead))
		later := stampCommand()
		second.ReceiveResult(nil, nil)
		synctest.Wait()
		require.Empty(t, started)
		first.ReceiveResult(nil, &replica.RedirectError{})
		<-started
		later.ReceiveResult(nil, nil)
		require.Empty(t, stamper.commands)
	})
}
