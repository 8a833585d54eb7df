package metadata

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
)

func makeCommitTime() (*pb.CommitTime, bool) {
	now := time.Now().UnixMicro()
	return &pb.CommitTime{EarliestWallUs: now, LatestWallUs: now, LatestUptimeUs: time.Hour.Microseconds()}, true
}

func newTestStamper() *CommitStamper {
	return &CommitStamper{GetTime: makeCommitTime, GetClusterVersion: func() clusterversion.Version { return clusterversion.Version4 }}
}

func makeStampablePut() *pb.Command {
	command := objectstatetest.NewPut(&pb.CommandTime{WallUs: time.Now().UnixMicro()}, objectstatetest.NewPart(1, 0, 1, 1), nil)
	command.RequiredVersion = clusterversion.Version4
	return command
}

func (n *singleNode) sendPut(command *pb.Command) (lastModified time.Time) {
	require.NoError(n.t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, command))
	query, err := (&pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}).MarshalVT()
	require.NoError(n.t, err)
	request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: testKey, Body: query}
	response, err := rpc.ExecuteRange.Call(n.t.Context(), n.endpoint.Client, n.endpoint.Address, request)
	require.NoError(n.t, err)
	var result pb.QueryResult
	require.NoError(n.t, result.UnmarshalVT(response.Body))
	return time.UnixMicro(result.Version.LastModifiedUs)
}

func TestDelayedCommandHasTheTimeOfItsLeader(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		command := makeStampablePut()
		time.Sleep(14 * time.Second)
		sentAt := time.Now()
		lastModified := n.sendPut(command)
		require.WithinRange(t, lastModified, sentAt.Truncate(time.Millisecond), time.Now())
	})
}

func TestLeaderWithoutAValidTimeRefusesWithoutALimit(t *testing.T) {
	command := objectstatetest.NewRequest(t, nil, makeStampablePut()).Command
	for name, test := range map[string]struct {
		stamp     *pb.CommitTime
		version   clusterversion.Version
		isRefused bool
	}{
		"no time":                         {nil, 0, true},
		"old time":                        {&pb.CommitTime{}, clusterversion.Version5, true},
		"old time of another node":        {&pb.CommitTime{}, 0, true},
		"old time beside the old release": {&pb.CommitTime{}, clusterversion.Version4, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			stamper := &CommitStamper{
				GetTime:           func() (*pb.CommitTime, bool) { return test.stamp, false },
				GetClusterVersion: func() clusterversion.Version { return test.version },
			}
			for range 100 {
				require.Equal(t, test.isRefused, errors.Is(stamper.CheckTime(testKey, command), object.ServiceUnavailable), name)
				time.Sleep(time.Minute)
			}
		})
	}
}

func TestLeaderWithoutHeartbeatsDatesAWriteByTheTimeOfAnotherNode(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		var hasTime atomic.Bool
		// The peer answers 100 ms before and after it reads its time.
		RegisterTimeGrants(n.endpoint.Server, func() *pb.TimeGrant {
			time.Sleep(100 * time.Millisecond)
			defer time.Sleep(100 * time.Millisecond)
			if stamp, _ := makeCommitTime(); hasTime.Load() {
				return &pb.TimeGrant{Time: stamp, ValidDurationUs: clustertime.MaxTimeAge.Microseconds()}
			}
			return &pb.TimeGrant{}
		})
		source := NewTimeSource(TimeSourceOptions{
			Clock: &bubbleClock{start: time.Now()}, Client: n.endpoint.Client,
			GetOwnTime: func() (*pb.CommitTime, time.Duration) { return nil, 0 },
			ListPeers:  func() []string { return []string{n.endpoint.Address} },
		})
		go source.Run(t.Context())
		synctest.Wait()
		n.stamper.GetTime, n.stamper.GetClusterVersion = source.GetTime, func() clusterversion.Version { return 0 }
		isRefusedAfter := func(duration time.Duration) bool {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				source.GetTime()
			}
			return n.stamper.CheckTime(testKey, objectstatetest.NewRequest(t, nil, makeStampablePut()).Command) != nil
		}
		require.True(t, isRefusedAfter(time.Minute))
		hasTime.Store(true)
		delayed := makeStampablePut()
		require.False(t, isRefusedAfter(time.Second))
		for range 140 {
			require.False(t, isRefusedAfter(100*time.Millisecond), "the time is renewed before it ends")
			stamp, _ := source.GetTime()
			require.WithinRange(t, time.Now(), time.UnixMicro(stamp.EarliestWallUs), time.UnixMicro(stamp.LatestWallUs))
		}
		sentAt := time.Now()
		require.WithinRange(t, n.sendPut(delayed), sentAt, time.Now().Add(110*time.Millisecond))
		hasTime.Store(false)
		require.True(t, isRefusedAfter(clustertime.MaxTimeAge))
		time.Sleep(time.Second)
	})
}

// bubbleClock has the monotonic time of a synctest bubble.
type bubbleClock struct {
	clock.Local
	start time.Time
}

func (c *bubbleClock) GetMonotonic() time.Duration { return time.Since(c.start) }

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
		require.False(t, stamper.TryDeferRead(replica.ReadScope{Key: keys.MakeObjectKey(testBucketID, "other")}, startRead))
		require.True(t, stamper.TryDeferRead(replica.ReadScope{Key: testKey}, startRead))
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

func stampPendingCommand(t *testing.T, stamper *CommitStamper, objectKey string, command *pb.Command) replica.ResultReceiver {
	command.RequiredVersion = clusterversion.Version4
	encoded, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
	require.NoError(t, err)
	_, receiver := stamper.StampCommand(keys.MakeObjectKey(testBucketID, objectKey), encoded, replica.ResultFunc(func([]byte, error) {}))
	return receiver
}

func TestQueryWaitsOnlyForStampedCommandsThatCanChangeItsResult(t *testing.T) {
	listing := &pb.Query{Operation: &pb.Query_List{List: &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Prefix: []byte("m/"), Limit: 10}}}
	lookup := &pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}
	rollback := &pb.Command{Operation: &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{}}}
	lifecycle := &pb.Command{Operation: &pb.Command_ApplyLifecycle{ApplyLifecycle: &pb.ApplyLifecycle{}}}
	for name, test := range map[string]struct {
		command     *pb.Command
		commandKeys []string
		query       *pb.Query
		queryKey    string
		isDeferred  bool
	}{
		"listing of written keys":     {makeStampablePut(), []string{"m/1", "m/2"}, listing, "", true},
		"listing of another prefix":   {makeStampablePut(), []string{"a", "n"}, listing, "", false},
		"listing after a written key": {makeStampablePut(), []string{"m/1"}, listing, "m/2", false},
		"listing during a rollback":   {rollback, []string{"a"}, listing, "m/", true},
		"lookup of another key":       {makeStampablePut(), []string{"a", "n"}, lookup, "m/1", false},
		"lookup during a rollback":    {rollback, []string{"a"}, lookup, "m/1", true},
		"lookup during an expiration": {lifecycle, []string{"m/1", ""}, lookup, "m/1", true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSingleNode(t, func(t *testing.T, n *singleNode) {
				var receivers []replica.ResultReceiver
				for _, key := range test.commandKeys {
					receivers = append(receivers, stampPendingCommand(t, n.stamper, key, test.command))
				}
				query, err := test.query.MarshalVT()
				require.NoError(t, err)
				results := make(chan error, 1)
				go func() {
					request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: keys.MakeObjectKey(testBucketID, test.queryKey), Body: query}
					_, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
					results <- err
				}()
				for _, receiver := range receivers {
					time.Sleep(100 * time.Millisecond)
					require.Equal(t, test.isDeferred, len(results) == 0)
					receiver.ReceiveResult(nil, nil)
				}
				require.NoError(t, <-results)
				require.Empty(t, n.stamper.multiKeyCommands)
			})
		})
	}
}

func TestReadIgnoresTheStampedCommandsOfOtherRanges(t *testing.T) {
	stamper, bucketSpan := newTestStamper(), keys.GetBucketSpan(testBucketID)
	stampPendingCommand(t, stamper, "n", &pb.Command{Operation: &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{}}})
	scope := replica.ReadScope{Key: bucketSpan.Start, Scanned: &bucketSpan, Range: keys.Span{Start: bucketSpan.Start, End: keys.MakeObjectKey(testBucketID, "n")}}
	require.False(t, stamper.TryDeferRead(scope, func() {}))
}

func TestLeaderWithoutATimeChangesNoVersion(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		var hasTime atomic.Bool
		synctest.Wait()
		n.stamper.GetClusterVersion = func() clusterversion.Version { return 0 }
		n.stamper.GetTime = func() (*pb.CommitTime, bool) {
			if !hasTime.Load() {
				return nil, false
			}
			return makeCommitTime()
		}
		put := makeStampablePut()
		for _, command := range []*pb.Command{put,
			{RequiredVersion: clusterversion.Version4, Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}},
			{RequiredVersion: clusterversion.Version4, Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{}}},
			{RequiredVersion: clusterversion.Version4, Operation: &pb.Command_CompleteUpload{CompleteUpload: &pb.CompleteUpload{}}},
			{RequiredVersion: clusterversion.Version4, Operation: &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{}}},
		} {
			body, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
			require.NoError(t, err)
			request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_COMMAND, Key: testKey, Body: body}
			_, err = rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
			require.ErrorIs(t, err, object.ServiceUnavailable, "%T", command.Operation)
		}
		hasTime.Store(true)
		require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, put))
	})
}
