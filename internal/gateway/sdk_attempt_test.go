package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeAttempt(number uint32, signedAt int64) Caller {
	return Caller{AccessKeyID: "agent", InvocationID: "repeated", AttemptNumber: number, SignedAt: signedAt}
}

func TestCallsWithOneInvocationIDEachTakeEffectOnce(t *testing.T) {
	cluster, g := newFakeCluster(t)
	now := cluster.GetTime().WallUs
	for _, step := range []struct {
		description   string
		caller        Caller
		content       string
		expectedCount int
	}{
		{"first call", makeAttempt(1, now), "a", 1},
		{"its retry", makeAttempt(2, now), "a", 1},
		{"its first attempt, sent again by the HTTP library", makeAttempt(1, now), "a", 1},
		{"equal call at a later date", makeAttempt(1, now+1), "a", 2},
		{"retry of a call with other content", makeAttempt(2, now+2), "b", 3},
		{"its delayed first attempt", makeAttempt(1, now+1), "b", 3},
		{"later call with that content", makeAttempt(1, now+3), "b", 4},
	} {
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: step.caller, ObjectName: testName, Body: makeBody([]byte(step.content))})
		require.NoError(t, err, step.description)
		require.Equal(t, step.expectedCount, countVersions(t, g), step.description)
	}
}

func TestPartsWithOneInvocationIDEachTakeEffectOnce(t *testing.T) {
	_, g := newFakeCluster(t)
	complete := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "b")
	// Two calls have the same signed date, and the second one is retried after its part was replaced.
	for _, step := range []struct {
		caller  Caller
		content string
	}{{makeAttempt(1, 1), "a"}, {makeAttempt(1, 1), "c"}, {Caller{}, "b"}, {makeAttempt(2, 2), "c"}} {
		_, err := g.UploadPart(t.Context(), &UploadPartRequest{
			Caller: step.caller, UploadName: complete.UploadName, PartNumber: 1, Body: makeBody([]byte(step.content)),
		})
		require.NoError(t, err)
	}
	_, err := g.CompleteUpload(t.Context(), complete)
	require.NoError(t, err)
}

func TestDuplicateCommandFindsItsOutcomeAfterAnotherCall(t *testing.T) {
	cluster, g := newFakeCluster(t)
	deleteOnce := func(signedAt int64) (*pb.Command, *pb.Outcome) {
		command := &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}
		outcome, err := g.mutateObject(t.Context(), new(makeAttempt(1, signedAt)), testName, command)
		require.NoError(t, err)
		return command, outcome
	}
	first, firstOutcome := deleteOnce(1)
	second, secondOutcome := deleteOnce(2)
	require.True(t, firstOutcome.EqualVT(cluster.store.ApplyCommand(cluster.makeKey(testName.Key), first)))
	require.True(t, secondOutcome.EqualVT(cluster.store.ApplyCommand(cluster.makeKey(testName.Key), second)))
	require.Equal(t, 2, countVersions(t, g))
}

func TestBucketChangeGetsOnlyTheOutcomeOfItsOwnCall(t *testing.T) {
	cluster, g := newFakeCluster(t)
	first := makeAttempt(1, 1)
	requestID := deriveChangeID(&first, makeBucketDeletion(testBucket))
	cluster.recordedChangeIDs = [][]byte{requestID, deriveChangeTokenID(&first, &pb.BucketChange{RequestId: requestID})}
	for caller, expectsReplay := range map[Caller]bool{first: true, makeAttempt(2, 2): true, makeAttempt(1, 2): false} {
		require.Equal(t, expectsReplay, g.ReplayDeleteBucket(t.Context(), caller, testBucket, object.AccessDenied) == nil, "%+v", caller)
	}
}

func TestDelayedFirstAttemptOfABucketChangeGetsTheOutcomeOfItsRetry(t *testing.T) {
	cluster, g := newFakeCluster(t)
	retry := makeAttempt(2, 5)
	requestID := deriveChangeID(&retry, makeBucketDeletion(testBucket))
	cluster.recordedChangeIDs = [][]byte{requestID, deriveChangeTokenID(&retry, &pb.BucketChange{RequestId: requestID})}
	cluster.recordedSignedAt = retry.SignedAt
	for signedAt, expectsReplay := range map[int64]bool{4: true, 5: true, 6: false, 5 * time.Minute.Microseconds(): true} {
		require.Equal(t, expectsReplay, g.ReplayDeleteBucket(t.Context(), makeAttempt(1, signedAt), testBucket, object.AccessDenied) == nil, signedAt)
	}
}

func putAttempt(t *testing.T, g *Gateway, number uint32, signedAt int64) {
	_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: makeAttempt(number, signedAt), ObjectName: testName, Body: makeBody([]byte("a"))})
	require.NoError(t, err)
}

func TestAttemptThatIsResentAcrossTheUpgradeKeepsItsOutcome(t *testing.T) {
	cluster, g := newFakeCluster(t)
	signedAt := cluster.GetTime().WallUs
	for _, cluster.clusterVersion = range []clusterversion.Version{clusterversion.Version3, clusterversion.Version4} {
		putAttempt(t, g, 1, signedAt)
	}
	require.Equal(t, 1, countVersions(t, g))
}

func TestResentBucketChangeGetsTheOutcomeOfTheThirdRelease(t *testing.T) {
	cluster, g := newFakeCluster(t)
	// That release reads no attempt number.
	former, change := makeAttempt(0, 1), makeBucketDeletion(testBucket)
	cluster.recordedChangeIDs = [][]byte{deriveChangeID(&former, change), deriveChangeTokenID(&former, change)}
	require.NoError(t, g.ReplayDeleteBucket(t.Context(), makeAttempt(1, 1), testBucket, object.AccessDenied))
}

// sendFirstAttemptAfterItsRetry returns the number of versions. The client's clock is ahead by clockOffset until it signs the retry.
func sendFirstAttemptAfterItsRetry(t *testing.T, clockOffset, delay time.Duration) int {
	cluster, g := newFakeCluster(t)
	now := cluster.GetTime().WallUs
	putAttempt(t, g, 2, now)
	cluster.uptime.Add(delay.Microseconds())
	putAttempt(t, g, 1, now+clockOffset.Microseconds())
	return countVersions(t, g)
}

func TestDelayedFirstAttemptFromAnUncorrectedClockGetsTheOutcomeOfItsRetry(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 10 * time.Minute} {
		require.Equal(t, 1, sendFirstAttemptAfterItsRetry(t, 5*time.Minute, delay), delay)
	}
}

// The delayed attempt has the same bytes and arrival time as a forked client's new call.
func TestKnownIssueAttemptDelayedByItsClockStepAppliesAgain(t *testing.T) {
	knownissue.RequireSymptom(t, sendFirstAttemptAfterItsRetry(t, time.Minute, time.Minute) == 2, "a first attempt executes after its retry")
}

// The two calls have the same bytes as one call that was sent twice.
func TestKnownIssueEqualCallsWithinOneSecondShareAnOutcome(t *testing.T) {
	cluster, g := newFakeCluster(t)
	caller := makeAttempt(1, cluster.GetTime().WallUs)
	for range 2 {
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody([]byte("a"))})
		require.NoError(t, err)
	}
	knownissue.RequireSymptom(t, countVersions(t, g) == 1, "the second of two forked clients gets the first one's outcome")
}

// The first attempt reads the source, and commits after its retry has copied other bytes.
func TestOverlappingAttemptsOfACopyApplyOnceAfterTheSourceChanges(t *testing.T) {
	for _, sourceKey := range []string{"source", testName.Key} {
		cluster, g := newFakeCluster(t)
		other := cluster.newGateway(0)
		makeRequest := func(number uint32) *CopyObjectRequest {
			request := makeSelfCopy(makeAttempt(number, int64(number)), "")
			request.Source.Key = sourceKey
			return request
		}
		putBytes(t, g, sourceKey, []byte("old"))
		var retried CopyObjectResult
		cluster.runBeforeNextWrite(func() {
			putBytes(t, other, sourceKey, []byte("new"))
			var err error
			retried, err = other.CopyObject(t.Context(), makeRequest(2))
			require.NoError(t, err)
			putBytes(t, other, testName.Key, []byte("acknowledged"))
		})
		first, err := g.CopyObject(t.Context(), makeRequest(1))
		require.NoError(t, err)
		require.Equal(t, retried.VersionID, first.VersionID)
		require.Equal(t, retried.SourceVersionID, first.SourceVersionID)
		require.Equal(t, 4, countVersions(t, g))
		cluster.sweepChunks()
		requireContent(t, g, nil, []byte("acknowledged"))
	}
}

func TestOverlappingAttemptsOfAPartCopyApplyOnceAfterTheSourceChanges(t *testing.T) {
	cluster, g := newFakeCluster(t)
	other, complete := cluster.newGateway(0), uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "new")
	copyPart := func(g *Gateway, number uint32) {
		_, err := g.CopyPart(t.Context(), &CopyPartRequest{
			Caller: makeAttempt(number, int64(number)), UploadName: complete.UploadName, PartNumber: 1, Source: CopySource{VersionName: currentTestVersion},
		})
		require.NoError(t, err)
	}
	putBytes(t, g, testName.Key, []byte("old"))
	cluster.runBeforeNextWrite(func() {
		putBytes(t, other, testName.Key, []byte("new"))
		copyPart(other, 2)
	})
	copyPart(g, 1)
	_, err := g.CompleteUpload(t.Context(), complete)
	require.NoError(t, err)
}
