package gateway

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var testCaller = Caller{AccessKeyID: "agent", InvocationID: "invocation"}

func TestTokenScopeAndFingerprint(t *testing.T) {
	_, g := newFakeCluster(t)
	typeHeader, metadataHeader := &pb.Attribute{Name: "content-type", Value: []byte("a")}, &pb.Attribute{Name: "x-amz-meta-b"}
	makeCreate := func(nonce uint64, headers ...*pb.Attribute) *pb.Command {
		return &pb.Command{Operation: &pb.Command_CreateUpload{CreateUpload: &pb.CreateUpload{Nonce: nonce, Attributes: &pb.ObjectAttributes{Headers: headers}}}}
	}
	makeToken := func(caller Caller, itemIndex int, command *pb.Command) *pb.RequestToken {
		token, err := g.newToken(&caller, itemIndex, command, "")
		require.NoError(t, err)
		return token
	}
	command := makeCreate(1, typeHeader, metadataHeader)
	first := makeToken(testCaller, 0, command)
	require.Equal(t, time.Hour.Microseconds(), first.WindowUs)

	retry := makeToken(Caller{AccessKeyID: "agent", InvocationID: "invocation", SignedAt: 5}, 0, makeCreate(2, metadataHeader, typeHeader))
	require.Equal(t, first.Id, retry.Id)
	require.Equal(t, first.Fingerprint, retry.Fingerprint, "date, nonce and header order are not part of the request")

	changed := makeToken(testCaller, 0, makeCreate(1, typeHeader))
	require.Equal(t, first.Id, changed.Id)
	require.NotEqual(t, first.Fingerprint, changed.Fingerprint)

	explicit := makeToken(Caller{AccessKeyID: "agent", ClientToken: "invocation", InvocationID: "a"}, 0, command)
	require.Equal(t, (24 * time.Hour).Microseconds(), explicit.WindowUs)
	require.Equal(t, explicit.Id, makeToken(Caller{AccessKeyID: "agent", ClientToken: "invocation", InvocationID: "b"}, 0, command).Id)

	ids := map[string]bool{}
	for index, token := range []*pb.RequestToken{
		first, explicit,
		makeToken(Caller{AccessKeyID: "other", InvocationID: "invocation"}, 0, command),
		makeToken(testCaller, 1, command),
		makeToken(testCaller, 0, makePutCommand(nil, nil)),
		makeToken(Caller{}, 0, command), makeToken(Caller{}, 0, command),
	} {
		require.False(t, ids[string(token.Id)], "token %d repeats an ID", index)
		ids[string(token.Id)] = true
	}
}

func TestUnknownOutcomeIsServiceUnavailableAndRetryFindsIt(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.afterPropose = func() error { return context.DeadlineExceeded }
	_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody([]byte("a"))})
	require.ErrorIs(t, err, object.ServiceUnavailable)
	_, err = g.DeleteObjects(t.Context(), testCaller, testBucket, []DeleteItem{{Key: "other"}})
	require.ErrorIs(t, err, object.ServiceUnavailable)

	cluster.afterPropose = nil
	_, err = g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody([]byte("a"))})
	require.NoError(t, err)
	_, err = g.DeleteObjects(t.Context(), testCaller, testBucket, []DeleteItem{{Key: "other"}})
	require.NoError(t, err)
	require.Equal(t, 2, countVersions(t, g))
}

// A retry starts inside its token's window, and then streams until the outcome of the first attempt
// may have expired. It must get that outcome or a 503; it must not create a second version.
func TestRetryThatStreamsPastItsWindowIsNotAppliedAgain(t *testing.T) {
	for _, streamingTime := range []time.Duration{59 * time.Minute, 3 * time.Hour, 100 * time.Hour} {
		cluster, g := newFakeCluster(t)
		first, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody([]byte("a"))})
		require.NoError(t, err)
		cluster.uptime.Add((59 * time.Minute).Microseconds())

		body := makeBody([]byte("a"))
		body.Reader = &hookReader{Reader: body.Reader, hook: func() { cluster.uptime.Add(streamingTime.Microseconds()) }}
		retry, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: body})
		if err == nil || streamingTime < time.Hour {
			require.Equal(t, first.VersionID, retry.VersionID)
		} else {
			require.False(t, isRejection(err), "after %v: %v", streamingTime, err)
		}
		require.Equal(t, 1, countVersions(t, g))
	}
}

func TestSlowBodyWithoutClientTokenCommits(t *testing.T) {
	cluster, g := newFakeCluster(t)
	body := makeBody([]byte("a"))
	body.Reader = &hookReader{Reader: body.Reader, hook: func() {
		cluster.uptime.Add((10 * requesttoken.GeneratedTokenWindow).Microseconds())
	}}
	_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body, Precondition: &pb.Precondition{IfNoneMatch: []string{"*"}}})
	require.NoError(t, err)
}

func TestLosingWriterReadsAndStoresNothing(t *testing.T) {
	cluster, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, []byte("a"))
	_, err := g.PutObject(t.Context(), &PutObjectRequest{
		ObjectName: testName, Precondition: &pb.Precondition{IfNoneMatch: []string{"*"}},
		Body: Body{Reader: iotest.ErrReader(errors.New("the body was read")), Size: 1},
	})
	require.ErrorIs(t, err, object.PreconditionFailed)
	require.Len(t, cluster.chunks, 1)
}

func TestRetriedCopyKeepsOutcomeAfterSourceChanges(t *testing.T) {
	_, g := newFakeCluster(t)
	source := VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}
	request := &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: CopySource{VersionName: source}}
	putBytes(t, g, source.Key, []byte("a"))
	first, err := g.CopyObject(t.Context(), request)
	require.NoError(t, err)

	putBytes(t, g, source.Key, []byte("b"))
	retry, err := g.CopyObject(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, first.VersionID, retry.VersionID)

	_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: source})
	require.NoError(t, err)
	retry, err = g.CopyObject(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, first.VersionID, retry.VersionID)

	request.InvocationID = "another"
	_, err = g.CopyObject(t.Context(), request)
	require.ErrorIs(t, err, object.NoSuchKey)
	requireContent(t, g, nil, []byte("a"))
}

// The source of a copy is in another range, so apply does not see its rejection. Unless that is
// recorded too, a retry or a slow first attempt commits a copy that the client was told had failed.
func TestCopyThatItsSourceRejectsKeepsThatOutcome(t *testing.T) {
	cluster, g := newFakeCluster(t)
	source := VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}
	request := &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: CopySource{VersionName: source}}
	_, err := g.CopyObject(t.Context(), request)
	require.ErrorIs(t, err, object.NoSuchKey)

	putBytes(t, g, source.Key, []byte("a"))
	_, err = cluster.newGateway(0).CopyObject(t.Context(), request)
	require.ErrorIs(t, err, object.NoSuchKey)
	_, err = g.HeadObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
	require.ErrorIs(t, err, object.NoSuchKey)
}

func TestRetriedCopyStoresNoBytes(t *testing.T) {
	cluster, g := newFakeCluster(t)
	source := CopySource{VersionName: VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}}
	putBytes(t, g, source.Key, []byte("a"))
	uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
	require.NoError(t, err)
	upload := UploadName{ObjectName: testName, UploadID: uploadID}
	for range 2 {
		_, err := g.CopyObject(t.Context(), &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: source})
		require.NoError(t, err)
		for _, number := range []uint32{1, 2} {
			request := &CopyPartRequest{Caller: testCaller, UploadName: upload, PartNumber: number, Source: source}
			result, err := g.CopyPart(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, number, result.Part.Number)
		}
		require.Len(t, cluster.chunks, 4)
	}
}

// The retry starts, and completes, while the first attempt is about to read the source.
func TestOverlappingCopiesReportOneSource(t *testing.T) {
	cluster, g := newFakeCluster(t)
	source := CopySource{VersionName: VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}}
	uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
	require.NoError(t, err)
	upload := UploadName{ObjectName: testName, UploadID: uploadID}
	for _, sendCopy := range []func() (string, error){
		func() (string, error) {
			result, err := g.CopyObject(t.Context(), &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: source})
			return result.SourceVersionID, err
		},
		func() (string, error) {
			result, err := g.CopyPart(t.Context(), &CopyPartRequest{Caller: testCaller, UploadName: upload, PartNumber: 1, Source: source})
			return result.SourceVersionID, err
		},
	} {
		expected := putBytes(t, g, source.Key, []byte("a")).VersionID
		cluster.beforeQuery = func(key keys.RangeKey) {
			if bytes.Equal(key, cluster.makeKey(source.Key)) {
				cluster.beforeQuery = nil
				_, err := sendCopy()
				require.NoError(t, err)
				putBytes(t, g, source.Key, []byte("b"))
			}
		}
		actual, err := sendCopy()
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestTokenOfARejectedWriteRefusesAnotherBody(t *testing.T) {
	_, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, nil)
	putDeclaredBody := func(content, declaredSHA256 string) error {
		request := &PutObjectRequest{
			Caller: testCaller, ObjectName: testName, Precondition: &pb.Precondition{IfNoneMatch: []string{"*"}}, Body: makeBody([]byte(content)),
		}
		request.Body.DeclaredSHA256 = declaredSHA256
		_, err := g.PutObject(t.Context(), request)
		return err
	}
	require.ErrorIs(t, putDeclaredBody("a", "hash of a"), object.PreconditionFailed)
	require.ErrorIs(t, putDeclaredBody("b", "hash of b"), object.IdempotentParameterMismatch)
	require.ErrorIs(t, putDeclaredBody("a", "hash of a"), object.PreconditionFailed)
	require.ErrorIs(t, putDeclaredBody("a", ""), object.PreconditionFailed, "a retry may declare its body in another way")
}

func TestRetryGetsItsOutcomeWhileNoBucketHasTheName(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_NEVER_ENABLED })
	copyName := ObjectName{Bucket: testBucket, Key: "copy"}
	sendRequests := func(g *Gateway, caller Caller) []error {
		_, putErr := g.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody([]byte("a"))})
		_, copyErr := g.CopyObject(t.Context(), &CopyObjectRequest{Caller: caller, ObjectName: copyName, Source: CopySource{VersionName: currentTestVersion}})
		_, deleteErr := g.DeleteObject(t.Context(), &DeleteObjectRequest{Caller: caller, VersionName: currentTestVersion})
		_, batchErr := g.DeleteObjects(t.Context(), caller, testBucket, []DeleteItem{{Key: copyName.Key}})
		return []error{putErr, copyErr, deleteErr, batchErr}
	}
	require.NoError(t, errors.Join(sendRequests(g, testCaller)...))
	cluster.deleteBucket()
	require.NoError(t, errors.Join(sendRequests(cluster.newGateway(0), testCaller)...))
	for _, err := range sendRequests(cluster.newGateway(0), Caller{AccessKeyID: "other", InvocationID: testCaller.InvocationID}) {
		require.ErrorIs(t, err, object.NoSuchBucket)
	}
}

func TestTokenOfARejectedWriteRefusesAnotherUndeclaredBody(t *testing.T) {
	for caller, size := range map[Caller]int{testCaller: 1, {ClientToken: "token"}: upload.MaxGroupedChunkSize + 1} {
		cluster, g := newFakeCluster(t)
		putBytes(t, g, testName.Key, nil)
		putLosingBody := func(firstByte byte) error {
			content := make([]byte, size)
			content[0] = firstByte
			_, err := g.PutObject(t.Context(), &PutObjectRequest{
				Caller: caller, ObjectName: testName, Precondition: &pb.Precondition{IfNoneMatch: []string{"*"}}, Body: makeBody(content),
			})
			return err
		}
		require.ErrorIs(t, putLosingBody('a'), object.PreconditionFailed)
		require.ErrorIs(t, putLosingBody('b'), object.IdempotentParameterMismatch)
		require.ErrorIs(t, putLosingBody('a'), object.PreconditionFailed)
		cluster.sweepChunks()
		require.Empty(t, cluster.chunks)
	}
}

func TestLargeBodyMayTakeLongerThanTheRetryWindow(t *testing.T) {
	cluster, g := newFakeCluster(t)
	// The second request is a retry that starts at the end of the window, and is as slow.
	for range 2 {
		body := cluster.makeSlowBody(upload.MaxGroupedChunkSize+1, testCommitFloor-time.Minute)
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: body})
		require.NoError(t, err)
		cluster.uptime.Add(requesttoken.InvocationIDWindow.Microseconds())
	}
	require.Equal(t, 1, countVersions(t, g))
}

func TestClientTokenHasOneOutcomeForEachOperation(t *testing.T) {
	_, g := newFakeCluster(t)
	caller, source := Caller{ClientToken: "job"}, VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}
	putBytes(t, g, source.Key, []byte("b"))
	putContent := func(content string) error {
		_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody([]byte(content))})
		return err
	}
	for range 2 {
		require.NoError(t, putContent("a"))
		_, copyErr := g.CopyObject(t.Context(), &CopyObjectRequest{Caller: caller, ObjectName: testName, Source: CopySource{VersionName: source}})
		_, tagErr := g.PutTags(t.Context(), caller, currentTestVersion, []*pb.Attribute{{Name: "a"}})
		_, untagErr := g.PutTags(t.Context(), caller, currentTestVersion, nil)
		require.NoError(t, errors.Join(copyErr, tagErr, untagErr))
	}
	require.ErrorIs(t, putContent("other"), object.IdempotentParameterMismatch)
	require.NoError(t, putContent("a"))
	require.Equal(t, 3, countVersions(t, g))

	deriveTagsTokenID := func(tags ...*pb.Attribute) []byte {
		change := &pb.BucketChange_SetTags{SetTags: &pb.AttributeList{Attributes: tags}}
		return caller.getTokenBuilder().DeriveChangeTokenID(&pb.BucketChange{Change: change})
	}
	require.NotEqual(t, deriveTagsTokenID(), deriveTagsTokenID(&pb.Attribute{Name: "a"}))
}

func TestTokenRefusesAnotherBodyWhileNoBucketHasTheName(t *testing.T) {
	for caller, expectedError := range map[Caller]error{
		testCaller: object.IdempotentParameterMismatch,
		{ClientToken: "token", CustomerKey: testCustomerKey}: object.IdempotentParameterMismatch,
	} {
		for _, size := range []int{1, upload.MaxUnreservedSize, upload.MaxGroupedChunkSize + 1} {
			cluster, g := newFakeCluster(t)
			cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_NEVER_ENABLED })
			uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{
				Caller: Caller{CustomerKey: caller.CustomerKey}, ObjectName: testName, Checksum: &pb.Checksum{Algorithm: pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_CRC32},
			})
			require.NoError(t, err)
			upload := UploadName{ObjectName: testName, UploadID: uploadID}
			// A gateway that has cached the bucket reads a small body before it is refused.
			var gateways []*Gateway
			for range 4 {
				gateways = append(gateways, cluster.newGateway(0))
				_, err := gateways[len(gateways)-1].resolveBucket(t.Context(), testBucket)
				require.NoError(t, err)
			}
			requireAnswers := func(putGateway, partGateway *Gateway, lastByte byte, expectedError error) {
				content := append(make([]byte, size-1), lastByte)
				_, err := putGateway.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody(content)})
				require.ErrorIs(t, err, expectedError, "object of %d bytes", size)
				_, err = partGateway.UploadPart(t.Context(), &UploadPartRequest{Caller: caller, UploadName: upload, PartNumber: 1, Body: makeBody(content)})
				require.ErrorIs(t, err, expectedError, "part of %d bytes", size)
			}
			requireAnswers(g, g, 'a', nil)
			require.NoError(t, g.AbortUpload(t.Context(), Caller{}, upload))
			_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: currentTestVersion})
			require.NoError(t, err)
			cluster.deleteBucket()
			requireAnswers(gateways[0], gateways[1], 'b', expectedError)
			requireAnswers(gateways[2], gateways[3], 'a', nil)
			g = cluster.newGateway(0)
			requireAnswers(g, g, 'b', expectedError)
			requireAnswers(g, g, 'a', nil)
		}
	}
}

// The first attempt reads the source, and commits after its retry has copied other bytes.
func TestOverlappingAttemptsOfACopyApplyOnceAfterTheSourceChanges(t *testing.T) {
	for _, sourceKey := range []string{"source", testName.Key} {
		cluster, g := newFakeCluster(t)
		other := cluster.newGateway(0)
		makeRequest := func() *CopyObjectRequest {
			request := makeSelfCopy(testCaller, "")
			request.Source.Key = sourceKey
			return request
		}
		putBytes(t, g, sourceKey, []byte("old"))
		var retried CopyObjectResult
		cluster.runBeforeNextWrite(func() {
			putBytes(t, other, sourceKey, []byte("new"))
			var err error
			retried, err = other.CopyObject(t.Context(), makeRequest())
			require.NoError(t, err)
			putBytes(t, other, testName.Key, []byte("acknowledged"))
		})
		first, err := g.CopyObject(t.Context(), makeRequest())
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
	copyPart := func(g *Gateway) {
		_, err := g.CopyPart(t.Context(), &CopyPartRequest{
			Caller: testCaller, UploadName: complete.UploadName, PartNumber: 1,
			Source: CopySource{VersionName: currentTestVersion},
		})
		require.NoError(t, err)
	}
	putBytes(t, g, testName.Key, []byte("old"))
	cluster.runBeforeNextWrite(func() {
		putBytes(t, other, testName.Key, []byte("new"))
		copyPart(other)
	})
	copyPart(g)
	_, err := g.CompleteUpload(t.Context(), complete)
	require.NoError(t, err)
}

func TestDeniedBucketDeletionGetsOnlyTheOutcomeOfItsToken(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.recordedChangeIDs = [][]byte{testCaller.getTokenBuilder().DeriveChangeID(makeBucketDeletion(testBucket))}
	require.NoError(t, g.ReplayDeleteBucket(t.Context(), testCaller, testBucket, object.AccessDenied))
	for _, caller := range []Caller{{AccessKeyID: testCaller.AccessKeyID}, {InvocationID: testCaller.InvocationID}} {
		require.ErrorIs(t, g.ReplayDeleteBucket(t.Context(), caller, testBucket, object.AccessDenied), object.AccessDenied)
	}
}
