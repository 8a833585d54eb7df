package gateway

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// createRotatedKeys returns a cluster key, and the same one with a second, active data key.
func createRotatedKeys(t *testing.T) (former, rotated *clusterkey.Key) {
	secret, err := clusterkey.ParseSecret([]byte("the secret of the test cluster"))
	require.NoError(t, err)
	wrapped := secret.CreateWrappedKey()
	former, err = secret.UnwrapKey(wrapped)
	require.NoError(t, err)
	rewrapKey := func(wrapped []byte) ([]byte, error) { return secret.RewrapKey(wrapped, secret) }
	for _, step := range []func([]byte) ([]byte, error){rewrapKey, secret.AddDataKey, secret.ActivateDataKey} {
		wrapped, err = step(wrapped)
		require.NoError(t, err)
	}
	rotated, err = secret.UnwrapKey(wrapped)
	require.NoError(t, err)
	return former, rotated
}

func TestEachPartIsReadWithItsDataKey(t *testing.T) {
	cluster, formerGateway := newFakeCluster(t)
	former, rotated := createRotatedKeys(t)
	g := cluster.newGateway(0)
	cluster.newestKey = rotated
	formerGateway.getKey, g.getKey = func() *clusterkey.Key { return former }, func() *clusterkey.Key { return rotated }

	complete := uploadOnePart(t, formerGateway, &CreateUploadRequest{ObjectName: testName}, "a")
	part, err := g.UploadPart(t.Context(), &UploadPartRequest{
		UploadName: complete.UploadName, PartNumber: 2, Body: makeBody([]byte("b")),
	})
	require.NoError(t, err)
	complete.Parts = append(complete.Parts, CompletedPart{Number: 2, ETag: formatETag(&pb.ETag{Digest: part.MD5[:]})})
	_, err = g.CompleteUpload(t.Context(), complete)
	require.NoError(t, err)
	requireContent(t, g, nil, []byte("ab"))

	for _, size := range []int{1, object.ChunkSize + 1} {
		content := generateBytes(size)
		putBytes(t, g, testName.Key, content)
		requireContent(t, g, nil, content)
		_, err = formerGateway.GetObject(t.Context(), &GetObjectRequest{VersionName: currentTestVersion})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Nil(t, cluster.reportedOwner, "a missing key is no damage")
	}

	writerKey := &CustomerKey{rotated.BindCustomerKey([32]byte{1})}
	readerKey := &CustomerKey{former.BindCustomerKey([32]byte{1})}
	put := &PutObjectRequest{Caller: Caller{CustomerKey: writerKey}, ObjectName: testName, Body: makeBody([]byte("c"))}
	_, err = g.PutObject(t.Context(), put)
	require.NoError(t, err)
	result, err := formerGateway.GetObject(t.Context(),
		&GetObjectRequest{VersionName: currentTestVersion, CustomerKey: readerKey})
	require.NoError(t, err)
	defer result.Body.Close()
	content, err := io.ReadAll(result.Body)
	require.NoError(t, err)
	require.Equal(t, "c", string(content))
}
