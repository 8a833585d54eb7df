package metadata

import (
	"crypto/md5"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// singleNode is a cluster of one store with one bucket. It has no listener, so it runs on the fake
// clock of synctest.
type singleNode struct {
	stamper  *CommitStamper
	t        *testing.T
	endpoint *rpctest.Endpoint
	store    *replica.Store
}

func runWithSingleNode(t *testing.T, test func(*testing.T, *singleNode)) {
	synctest.Test(t, func(t *testing.T) {
		credentials, err := rpc.NewCredentials([]byte(rpctest.Secret))
		require.NoError(t, err)
		server := rpc.NewServer("local", credentials, slog.New(slog.DiscardHandler))
		n := &singleNode{t: t, endpoint: &rpctest.Endpoint{Address: server.GetAddress(), Credentials: credentials, Server: server,
			Client: rpc.NewClient(rpc.ClientOptions{Credentials: credentials, LocalServer: server})}}
		n.stamper = newTestStamper()
		n.store = startServiceWithStamper(t, n.endpoint, n.stamper)
		require.NoError(t, BootstrapStores(t.Context(), n.endpoint.Client, []string{n.endpoint.Address}))
		time.Sleep(time.Second) // The ranges elect their leaders.
		configure := &pb.Command{Operation: &pb.Command_ConfigureBucket{ConfigureBucket: &pb.BucketConfig{Generation: 1}}}
		require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, keys.GetBucketSpan(testBucketID).Start, configure))
		test(t, n)
	})
}

// sendCommand returns the error in the outcome of command.
func (n *singleNode) sendCommand(kind pb.RequestKind, key keys.RangeKey, command *pb.Command) error {
	body, err := clusterversion.EncodeCommand(command, clusterversion.Version2)
	assert.NoError(n.t, err)
	response, err := rpc.ExecuteRange.Call(n.t.Context(), n.endpoint.Client, n.endpoint.Address, &pb.RangeRequest{Kind: kind, Key: key, Body: body})
	assert.NoError(n.t, err)
	assert.False(n.t, response.GetIsRedirect())
	outcome := new(pb.Outcome)
	assert.NoError(n.t, outcome.UnmarshalVT(response.GetBody()))
	return object.DecodeError(outcome.Error)
}

// makeCreation returns a command with If-None-Match: * and without an operation.
func makeCreation(token string) *pb.Command {
	id := md5.Sum([]byte(token))
	return &pb.Command{Token: &pb.RequestToken{Id: id[:], WindowUs: time.Hour.Microseconds()}, Precondition: &pb.Precondition{IfNoneMatch: []string{"*"}}}
}

func (n *singleNode) checkCreation(key keys.RangeKey, token string) error {
	command := makeCreation(token)
	command.Operation = &pb.Command_CheckPrecondition{CheckPrecondition: &pb.Empty{}}
	return n.sendCommand(pb.RequestKind_REQUEST_KIND_PRECONDITION, key, command)
}

func (n *singleNode) createObject(token string) error {
	command, writeID, digest := makeCreation(token), object.NewWriteID(1), md5.Sum(nil)
	command.Operation = &pb.Command_PutObject{PutObject: &pb.PutObject{Part: &pb.Part{Number: 1, WriteId: writeID[:], Md5: digest[:]}}}
	return n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, command)
}

func TestContendersWaitForTheWinnerAndAreRejected(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		start := time.Now()
		require.NoError(t, n.checkCreation(testKey, "winner"))
		require.NoError(t, n.checkCreation(otherKey, "unrelated"))
		require.Zero(t, time.Since(start))
		failures := make(chan error, 8)
		for index := range cap(failures) {
			go func() { failures <- n.checkCreation(testKey, string(rune('a'+index))) }()
		}
		time.Sleep(keyLockTimeout / 2)
		require.Empty(t, failures)
		require.NoError(t, n.createObject("winner"))
		for range cap(failures) {
			require.ErrorIs(t, <-failures, object.PreconditionFailed)
		}
		require.Less(t, time.Since(start), keyLockTimeout)
	})
}

func TestContendersProceedAfterTheTimeoutIfTheFirstNeverCommits(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		start := time.Now()
		require.NoError(t, n.checkCreation(testKey, "crashed"))
		failures := make(chan error, 8)
		for index := range cap(failures) {
			go func() { failures <- n.checkCreation(testKey, string(rune('a'+index))) }()
		}
		for range cap(failures) {
			require.NoError(t, <-failures)
			require.Equal(t, keyLockTimeout, time.Since(start))
		}
	})
}

// A rejection goes through the log, so its token keeps that outcome after the object is deleted.
func TestCheckKeepsTheOutcomeOfEachToken(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		require.NoError(t, n.createObject("winner"))
		require.ErrorIs(t, n.checkCreation(testKey, "loser"), object.PreconditionFailed)
		require.NoError(t, n.checkCreation(testKey, "winner"))
		deletion := &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
		require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, testKey, deletion))
		require.ErrorIs(t, n.checkCreation(testKey, "loser"), object.PreconditionFailed)
		require.ErrorIs(t, n.createObject("loser"), object.PreconditionFailed)
		require.NoError(t, n.checkCreation(testKey, "new"))
	})
}

func TestCheckInAMissingBucketIsRejected(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		require.ErrorIs(t, n.checkCreation(keys.MakeObjectKey(testBucketID+1, "key"), "token"), object.NoSuchBucket)
	})
}

func (n *singleNode) readObject() error {
	body, err := (&pb.Query{Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}}).MarshalVT()
	assert.NoError(n.t, err)
	request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: testKey, Body: body}
	response, err := rpc.ExecuteRange.Call(n.t.Context(), n.endpoint.Client, n.endpoint.Address, request)
	assert.NoError(n.t, err)
	result := new(pb.QueryResult)
	assert.NoError(n.t, result.UnmarshalVT(response.GetBody()))
	return object.DecodeError(result.Error)
}

func TestReadOfAContestedKeyWaitsForTheWinnerOrTheTimeout(t *testing.T) {
	for _, commits := range []bool{true, false} {
		runWithSingleNode(t, func(t *testing.T, n *singleNode) {
			start := time.Now()
			require.NoError(t, n.checkCreation(testKey, "winner"))
			require.ErrorIs(t, n.readObject(), object.NoSuchKey)
			require.Zero(t, time.Since(start), "one writer delays no read")

			checked, read := make(chan error, 1), make(chan error, 1)
			go func() { checked <- n.checkCreation(testKey, "contender") }()
			synctest.Wait()
			go func() { read <- n.readObject() }()
			synctest.Wait()
			require.Empty(t, read)
			if commits {
				require.NoError(t, n.createObject("winner"))
				require.NoError(t, <-read)
				require.Zero(t, time.Since(start))
			} else {
				require.ErrorIs(t, <-read, object.NoSuchKey)
				require.Equal(t, keyLockTimeout, time.Since(start))
			}
			require.Equal(t, commits, <-checked != nil)
		})
	}
}
