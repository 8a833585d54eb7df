package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func formatETag(etag *pb.ETag) string {
	return string(object.AppendETag(nil, etag.Digest, etag.PartCount))
}

// uploadOnePart creates an upload of testName with one part, and returns the request that completes it.
func uploadOnePart(t *testing.T, g *Gateway, create *CreateUploadRequest, content string) *CompleteUploadRequest {
	id, err := g.CreateUpload(t.Context(), create)
	require.NoError(t, err)
	name := UploadName{ObjectName: testName, UploadID: id}
	part, err := g.UploadPart(t.Context(), &UploadPartRequest{UploadName: name, PartNumber: 1, Body: makeBody([]byte(content))})
	require.NoError(t, err)
	return &CompleteUploadRequest{UploadName: name, Parts: []CompletedPart{{Number: 1, ETag: formatETag(&pb.ETag{Digest: part.MD5[:]})}}}
}

func TestPreconditionOfAnUploadDecidesItsCompletion(t *testing.T) {
	_, g := newFakeCluster(t)
	precondition := &pb.Precondition{IfNoneMatch: []string{"*"}}
	// The second winner repeats the content, so it must consume the ETag.
	for range 2 {
		create := &CreateUploadRequest{ObjectName: testName, Precondition: precondition}
		winner, loser := uploadOnePart(t, g, create, "winner"), uploadOnePart(t, g, create, "loser")
		result, err := g.CompleteUpload(t.Context(), winner)
		require.NoError(t, err)
		_, err = g.CreateUpload(t.Context(), create)
		require.ErrorIs(t, err, object.PreconditionFailed)
		repeated, err := g.CompleteUpload(t.Context(), winner)
		require.NoError(t, err)
		require.Equal(t, result.VersionID, repeated.VersionID)

		_, err = g.CompleteUpload(t.Context(), loser)
		require.ErrorIs(t, err, object.PreconditionFailed)
		requireContent(t, g, nil, []byte("winner"))
		precondition = &pb.Precondition{IfMatch: []string{formatETag(result.Version.Etag)}}
	}
}

func TestListedPartIsTheOneThatItsNumberReads(t *testing.T) {
	_, g := newFakeCluster(t)
	putParts(t, g, [][]byte{generateBytes(1), generateBytes(2), generateBytes(3)}) // The uploaded numbers are 1, 3 and 5.
	head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion})
	require.NoError(t, err)
	for marker := range uint32(5) {
		page, err := g.ListPartsByPosition(t.Context(), &head, marker, MaxPageSize)
		require.NoError(t, err)
		require.Len(t, page.Parts, max(0, 3-int(marker)))
		for _, part := range page.Parts {
			selected, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion, PartNumber: part.Number})
			require.NoError(t, err)
			require.Equal(t, part.Size, selected.Length)
		}
	}
}

func TestRetriedPartReplacesNoNewerPart(t *testing.T) {
	t.Run("client token", func(t *testing.T) {
		checkRetriedPart(t, func(token string) Caller { return Caller{ClientToken: token} })
	})
	t.Run("invocation ID", func(t *testing.T) {
		checkRetriedPart(t, func(token string) Caller { return Caller{InvocationID: token} })
	})
}

func checkRetriedPart(t *testing.T, makeCaller func(token string) Caller) {
	_, g := newFakeCluster(t)
	complete := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "initial")
	uploadPart := func(token, content string) (StoredPart, error) {
		body := makeBody([]byte(content))
		body.IsDeferred = true
		return g.UploadPart(t.Context(), &UploadPartRequest{Caller: makeCaller(token), UploadName: complete.UploadName, PartNumber: 1, Body: body})
	}
	older, err := uploadPart("first", "older")
	require.NoError(t, err)
	newer, err := uploadPart("second", "newer")
	require.NoError(t, err)
	_, err = uploadPart("first", "other")
	require.ErrorIs(t, err, object.IdempotentParameterMismatch)
	complete.Parts[0].ETag = formatETag(&pb.ETag{Digest: newer.MD5[:]})
	// The second retry follows the completion.
	for range 2 {
		retried, err := uploadPart("first", "older")
		require.NoError(t, err)
		require.Equal(t, older.MD5, retried.MD5)
		_, err = g.CompleteUpload(t.Context(), complete)
		require.NoError(t, err)
	}
	requireContent(t, g, nil, []byte("newer"))
}

func TestPartMayOnlyRepeatThePreconditionOfItsUpload(t *testing.T) {
	_, g := newFakeCluster(t)
	precondition := &pb.Precondition{IfMatch: []string{formatETag(putBytes(t, g, testName.Key, nil).Version.Etag)}}
	conditional := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName, Precondition: precondition}, "a").UploadName
	plain := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "a").UploadName
	require.NoError(t, g.CheckRepeatedPrecondition(t.Context(), conditional, precondition))
	require.ErrorIs(t, g.CheckRepeatedPrecondition(t.Context(), conditional, &pb.Precondition{IfMatch: []string{"other"}}), object.NotImplemented)
	require.ErrorIs(t, g.CheckRepeatedPrecondition(t.Context(), plain, precondition), object.NotImplemented)
}

func TestCompletionMayOnlyRepeatTheMetadataOfItsUpload(t *testing.T) {
	_, g := newFakeCluster(t)
	metadata := []*pb.Attribute{{Name: "x-amz-meta-owner", Value: []byte("agent")}}
	upload := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName, Attributes: &pb.ObjectAttributes{Headers: metadata}}, "a").UploadName
	require.NoError(t, g.CheckRepeatedMetadata(t.Context(), upload, metadata))
	require.ErrorIs(t, g.CheckRepeatedMetadata(t.Context(), upload, []*pb.Attribute{{Name: "x-amz-meta-owner"}}), object.NotImplemented)
	plain := uploadOnePart(t, g, &CreateUploadRequest{ObjectName: testName}, "a").UploadName
	require.ErrorIs(t, g.CheckRepeatedMetadata(t.Context(), plain, metadata), object.NotImplemented)
}

func TestPartsOfAReplacedVersionAreListedByPosition(t *testing.T) {
	cluster, g := newFakeCluster(t)
	cluster.changeConfig(func(config *pb.BucketConfig) { config.Versioning = pb.Versioning_VERSIONING_SUSPENDED })
	putParts(t, g, [][]byte{generateBytes(1), generateBytes(2), generateBytes(3)})
	head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion})
	require.NoError(t, err)
	putBytes(t, g, testName.Key, []byte("new"))
	page, err := g.ListPartsByPosition(t.Context(), &head, 2, MaxPageSize)
	require.NoError(t, err)
	require.Len(t, page.Parts, 1)
	require.EqualValues(t, 3, page.Parts[0].Number)
	require.EqualValues(t, 3, page.Parts[0].Size)
}
