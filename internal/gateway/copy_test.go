package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/requesttoken"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

var currentTestVersion = VersionName{ObjectName: testName}

func makeSelfCopy(caller Caller, sourceVersionID string) *CopyObjectRequest {
	source := CopySource{VersionName: VersionName{ObjectName: testName, VersionID: sourceVersionID}}
	return &CopyObjectRequest{Caller: caller, ObjectName: testName, Source: source, ReplaceHeaders: true}
}

// runBeforeNextWrite calls hook once, before the next chunk is stored. The hook's own writes need another gateway.
func (c *fakeCluster) runBeforeNextWrite(hook func()) {
	c.beforeWrite = func(int) {
		c.beforeWrite = nil
		hook()
	}
}

func TestSelfCopyRevertsNoConcurrentWrite(t *testing.T) {
	for _, caller := range []Caller{{}, testCaller} {
		for _, sourceVersionID := range []string{"", nullVersionID} {
			cluster, g := newFakeCluster(t)
			cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_SUSPENDED })
			putBytes(t, g, testName.Key, []byte("old"))
			cluster.runBeforeNextWrite(func() { putBytes(t, cluster.newGateway(0), testName.Key, []byte("new")) })
			_, err := g.CopyObject(t.Context(), makeSelfCopy(caller, sourceVersionID))
			require.NoError(t, err)
			cluster.sweepChunks()
			requireContent(t, g, nil, []byte("new"))
		}
	}
}

func TestSelfCopyKeepsConcurrentTagsAndDeletion(t *testing.T) {
	cluster, g := newFakeCluster(t)
	other := cluster.newGateway(0)
	putBytes(t, g, testName.Key, []byte("old"))
	cluster.runBeforeNextWrite(func() {
		_, err := other.PutTags(t.Context(), Caller{}, currentTestVersion, []*pb.Attribute{{Name: "a"}})
		require.NoError(t, err)
	})
	_, err := g.CopyObject(t.Context(), makeSelfCopy(Caller{}, ""))
	require.NoError(t, err)
	head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion})
	require.NoError(t, err)
	require.Len(t, head.Version.Attributes.GetTags(), 1)

	cluster.runBeforeNextWrite(func() {
		_, err := other.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: currentTestVersion})
		require.NoError(t, err)
	})
	_, err = g.CopyObject(t.Context(), makeSelfCopy(testCaller, ""))
	require.ErrorIs(t, err, object.NoSuchKey)
}

func TestSelfCopyEvaluatesItsSourceConditionAgain(t *testing.T) {
	cluster, g := newFakeCluster(t)
	request := makeSelfCopy(testCaller, "")
	request.Source.Conditions.IfMatch = []string{formatETag(putBytes(t, g, testName.Key, []byte("old")).Version.Etag)}
	cluster.runBeforeNextWrite(func() { putBytes(t, cluster.newGateway(0), testName.Key, []byte("new")) })
	_, err := g.CopyObject(t.Context(), request)
	require.ErrorIs(t, err, object.PreconditionFailed)
	requireContent(t, g, nil, []byte("new"))
}

func TestSelfCopyOfABusyKeyCanBeRetried(t *testing.T) {
	cluster, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, []byte("old"))
	var overwriteKey func()
	var content []byte
	overwriteKey = func() {
		content = append(content, 'a')
		putBytes(t, cluster.newGateway(0), testName.Key, content)
		cluster.runBeforeNextWrite(overwriteKey)
	}
	cluster.runBeforeNextWrite(overwriteKey)
	_, err := g.CopyObject(t.Context(), makeSelfCopy(testCaller, ""))
	require.ErrorIs(t, err, object.SlowDown)
	cluster.beforeWrite = nil
	_, err = g.CopyObject(t.Context(), makeSelfCopy(testCaller, ""))
	require.NoError(t, err)
	requireContent(t, g, nil, content)
}

// A gateway below cluster version 4 has lost against its own If-Match, and has then copied with the next token.
func TestRetriedSelfCopySkipsAStoredGuardRejection(t *testing.T) {
	for _, caller := range []Caller{testCaller, {ClientToken: "token"}} {
		_, g := newFakeCluster(t)
		putBytes(t, g, testName.Key, []byte("old"))
		request := makeSelfCopy(caller, "")
		token, err := g.newCopyToken(request)
		require.NoError(t, err)
		rejection := object.EncodeError(object.NewError(object.PreconditionFailed, object.IfMatchFailureMessage))
		command := &pb.Command{Token: token, Operation: &pb.Command_RejectRequest{RejectRequest: rejection}}
		_, err = g.proposeInBucket(t.Context(), &caller, testName, command)
		require.ErrorIs(t, err, object.PreconditionFailed)
		put := &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody([]byte("old"))}
		copied, err := g.putObject(t.Context(), put, requesttoken.DeriveNextToken(token), "", nil)
		require.NoError(t, err)

		putBytes(t, g, testName.Key, []byte("later"))
		retried, err := g.CopyObject(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, object.FormatVersionID(copied.Version.Id), retried.VersionID)
		requireContent(t, g, nil, []byte("later"))
	}
}

func TestSelfCopyKeepsTheClientsConditions(t *testing.T) {
	for _, isSourceCondition := range []bool{false, true} {
		cluster, g := newFakeCluster(t)
		request, etags := makeSelfCopy(testCaller, ""), []string{formatETag(putBytes(t, g, testName.Key, []byte("old")).Version.Etag)}
		if isSourceCondition {
			request.Source.Conditions.IfMatch = etags
		} else {
			request.Precondition = &pb.Precondition{IfMatch: etags}
		}
		cluster.runBeforeNextWrite(func() { putBytes(t, cluster.newGateway(0), testName.Key, []byte("new")) })
		// The retry finds the first ETag again, and must still get the first outcome.
		for range 2 {
			_, err := g.CopyObject(t.Context(), request)
			require.ErrorIs(t, err, object.PreconditionFailed)
			putBytes(t, g, testName.Key, []byte("old"))
		}
	}
}

func TestCanceledCopyIsNotCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		source := VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}
		putBytes(t, g, source.Key, generateBytes(object.ChunkSize+1))
		ctx, cancel := context.WithCancel(t.Context())
		cluster.beforeWrite = func(int) { cancel() }
		_, err := g.CopyObject(ctx, &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: CopySource{VersionName: source}})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Equal(t, 1, countVersions(t, g))
	})
}

// interruptedRange is unavailable for outageDuration from the first proposal, which calls onOutage.
type interruptedRange struct {
	*fakeCluster
	outageDuration time.Duration
	onOutage       func()
}

func (r interruptedRange) Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error) {
	r.onOutage()
	select {
	case <-ctx.Done():
		return nil, object.NewError(object.ServiceUnavailable, "the request ended before its range answered")
	case <-time.After(r.outageDuration):
		return r.fakeCluster.Propose(ctx, key, command)
	}
}

func makeLongCopy(t *testing.T, g *Gateway) *CopyObjectRequest {
	source := VersionName{ObjectName: ObjectName{Bucket: testBucket, Key: "source"}}
	putBytes(t, g, source.Key, generateBytes(object.ChunkSize+1))
	return &CopyObjectRequest{Caller: testCaller, ObjectName: testName, Source: CopySource{VersionName: source}}
}

func TestCopyIsNotProposedAgainAfterItsClientHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		request := makeLongCopy(t, g)
		ctx, cancel := context.WithCancel(t.Context())
		g.inheritor.Metadata = interruptedRange{cluster, copyGracePeriod / 2, cancel}
		_, err := g.CopyObject(ctx, request)
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Equal(t, 1, countVersions(t, g))
	})
}

func TestCopyIsNotCommittedIfItsLastCheckFindsNoClient(t *testing.T) {
	for _, caller := range []Caller{{}, testCaller} {
		synctest.Test(t, func(t *testing.T) {
			_, g := newFakeCluster(t)
			request := makeLongCopy(t, g)
			ctx, cancel := context.WithCancel(t.Context())
			request.Caller, request.Source.BeforeCommit = caller, func() error {
				cancel()
				return nil
			}
			_, err := g.CopyObject(ctx, request)
			require.ErrorIs(t, err, object.ServiceUnavailable)
			require.Equal(t, 1, countVersions(t, g))
		})
	}
}

// startSelfCopy opens an upload of testName. Each call of copyPart adds a part from that key to the completion.
func startSelfCopy(t *testing.T, g *Gateway, caller Caller, sourceVersionID string) (copyPart func(), complete *CompleteUploadRequest) {
	id, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
	require.NoError(t, err)
	complete = &CompleteUploadRequest{UploadName: UploadName{ObjectName: testName, UploadID: id}}
	return func() {
		number := uint32(len(complete.Parts) + 1)
		result, err := g.CopyPart(t.Context(), &CopyPartRequest{
			Caller: caller, UploadName: complete.UploadName, PartNumber: number, Source: makeSelfCopy(caller, sourceVersionID).Source,
		})
		require.NoError(t, err)
		complete.Parts = append(complete.Parts, CompletedPart{Number: number, ETag: string(object.AppendETag(nil, result.Part.Md5, 0))})
	}, complete
}

func TestMultipartSelfCopyRevertsNoConcurrentWrite(t *testing.T) {
	for _, caller := range []Caller{{}, testCaller} {
		for _, sourceVersionID := range []string{"", nullVersionID} {
			// The write precedes the commit of the first part, the second part or the completion, or is left out.
			for writeIndex := range 4 {
				cluster, g := newFakeCluster(t)
				cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_SUSPENDED })
				putBytes(t, g, testName.Key, []byte("old"))
				copyPart, complete := startSelfCopy(t, g, caller, sourceVersionID)
				overwriteKey := func() { putBytes(t, cluster.newGateway(0), testName.Key, []byte("new")) }
				for index := range 2 {
					if index == writeIndex {
						cluster.runBeforeNextWrite(overwriteKey)
					}
					copyPart()
				}
				if writeIndex == 2 {
					overwriteKey()
				}
				if _, err := g.CompleteUpload(t.Context(), complete); writeIndex < 3 {
					require.ErrorIs(t, err, object.PreconditionFailed)
					requireContent(t, g, nil, []byte("new"))
				} else {
					require.NoError(t, err)
					requireContent(t, g, nil, []byte("oldold"))
				}
			}
		}
	}
}

func TestMultipartCopyOfANamedVersionRestoresIt(t *testing.T) {
	_, g := newFakeCluster(t)
	copyPart, complete := startSelfCopy(t, g, testCaller, putBytes(t, g, testName.Key, []byte("old")).VersionID)
	copyPart()
	putBytes(t, g, testName.Key, []byte("new"))
	_, err := g.CompleteUpload(t.Context(), complete)
	require.NoError(t, err)
	requireContent(t, g, nil, []byte("old"))
}

func TestCopiedPartNamesNoSourceBeforeVersion6(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.clusterVersion = clusterversion.Version5
	request := &CopyPartRequest{UploadName: UploadName{ObjectName: testName}, Source: makeSelfCopy(testCaller, "").Source}
	require.Nil(t, g.describePartSource(request, putBytes(t, g, testName.Key, []byte("old")).Version))
}
