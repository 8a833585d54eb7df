package verify

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// fakeMetadata has one bucket, whose versions have one part of one byte. No volume range answers.
type fakeMetadata struct {
	// bucketID is also read for the background requests of the volume client.
	bucketID            atomic.Uint64
	isObjectRangeAbsent bool
}

func (m *fakeMetadata) answerRequest(request *pb.RangeRequest) (interface{ MarshalVT() ([]byte, error) }, error) {
	switch key := keys.RangeKey(request.Key); {
	case key.GetSpace() == keys.SpaceSystem:
		return &pb.SystemResult{Buckets: []*pb.Bucket{{Name: "bucket", Id: m.bucketID.Load(), Config: &pb.BucketConfig{}}}}, nil
	case key.GetSpace() == keys.SpaceVolume, m.isObjectRangeAbsent:
		return nil, object.NewError(object.ServiceUnavailable, "the range has no leader")
	case !keys.GetBucketSpan(m.bucketID.Load()).Contains(key):
		return &pb.QueryResult{Error: object.EncodeError(object.NewError(object.NoSuchVersion, "the version does not exist"))}, nil
	}
	id := make([]byte, object.IDSize)
	return &pb.QueryResult{
		Version: &pb.Version{Id: &pb.VersionID{Sequence: 1}, Size: 1, ContentId: id, Etag: &pb.ETag{Digest: id}},
		Parts:   []*pb.Part{{Number: 1, WriteId: id, Size: 1, Md5: id, VolumeIds: []uint64{1}}},
	}, nil
}

func startChecker(t *testing.T, metadata *fakeMetadata) *checker {
	network := &rpctest.MemoryNetwork{}
	endpoint := network.StartEndpoint(t, "metadata:1")
	rpc.ExecuteRange.HandleAsync(endpoint.Server, func(request *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
		result, err := metadata.answerRequest(request)
		var body []byte
		if err == nil {
			body, err = result.MarshalVT()
		}
		reply.Send(&pb.RangeResponse{Body: body}, err)
	})
	client := metadataclient.New(endpoint.Client, []string{endpoint.Address})
	c := newChecker(CheckerOptions{endpoint.Client, client, func() *clusterkey.Key { return nil }})
	t.Cleanup(c.volumes.Close)
	return c
}

func checkFirstVersion(ctx context.Context, c *checker, bucketID uint64, lastNumber uint32) (*pb.CheckSectionsResponse, error) {
	section := &pb.VersionSection{Key: []byte("key"), VersionId: "0000000000000001", LastNumber: lastNumber}
	return c.checkSections(ctx, &pb.CheckSectionsRequest{Bucket: "bucket", BucketId: bucketID, Sections: []*pb.VersionSection{section}})
}

func TestUnavailableMetadataIsNoFailureOfAVersion(t *testing.T) {
	t.Parallel()
	for expected, isObjectRangeAbsent := range map[string]bool{"look up version": true, "volume 1: the lookup failed": false} {
		synctest.Test(t, func(t *testing.T) {
			metadata := &fakeMetadata{isObjectRangeAbsent: isObjectRangeAbsent}
			metadata.bucketID.Store(1)
			_, err := checkFirstVersion(t.Context(), startChecker(t, metadata), 1, 1)
			require.ErrorContains(t, err, expected)
		})
	}
}

// After a recovery, the former bucket of a name can still exist under another name.
func TestCheckerReadsOnlyTheListedBucket(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		metadata := &fakeMetadata{}
		c := startChecker(t, metadata)
		for bucketID := uint64(1); bucketID <= 2; bucketID++ {
			metadata.bucketID.Store(bucketID)
			response, err := checkFirstVersion(t.Context(), c, bucketID, 0)
			require.NoError(t, err)
			require.NotNil(t, response.Results[0].Version)
		}
		_, err := checkFirstVersion(t.Context(), c, 1, 0)
		require.ErrorIs(t, err, object.NoSuchBucket)
	})
}

func TestDeletedVersionIsCountedApart(t *testing.T) {
	t.Parallel()
	v := &verifier{Options: Options{OnProgress: func(Result) {}}}
	for _, version := range []*pb.Version{nil, {}} {
		require.NoError(t, v.recordVersion(&versionCheck{entry: &pb.ListEntry{}, outcome: outcome{version: version}}))
	}
	require.Equal(t, Result{VersionCount: 2, DeletedCount: 1}, v.state.Result)
}
