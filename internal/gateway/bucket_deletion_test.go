package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

// The fake cluster rejects every bucket change, as a real one rejects the deletion after a concurrent write.
func TestDeleteBucketThatHasAbortedUploadsIsNoRejection(t *testing.T) {
	_, g := newFakeCluster(t)
	_, err := g.CreateUpload(t.Context(), &CreateUploadRequest{Caller: testCaller, ObjectName: testName})
	require.NoError(t, err)
	require.ErrorIs(t, g.DeleteBucket(t.Context(), testCaller, testBucket), object.ServiceUnavailable)
	require.ErrorIs(t, g.DeleteBucket(t.Context(), testCaller, testBucket), object.NotImplemented)
}
