package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestAcceptedLossNamesVersionsAndUploads(t *testing.T) {
	uploadID := make([]byte, object.IDSize)
	loss := &pb.AcceptedLoss{ChunkCount: 5, NamedChunkCount: 3, Contents: []*pb.LostContent{
		{BucketId: 1, Key: []byte("a\nb"), Versions: []*pb.VersionID{{IsNull: true}}},
		{BucketId: 2, Key: []byte("c"), ContentId: uploadID},
	}}
	require.Equal(t, `Accepted the loss of 5 chunks, which belong to:
  bucket 0000000000000002, key "c", open upload `+string(gateway.AppendUploadID(nil, uploadID))+`
  bucket vault, key "a\nb", version null
  The owners of 2 chunks are not shown. `+"`rangestore verify BUCKET` lists all lost versions.",
		describeAcceptedLoss(loss, []*pb.Bucket{{Id: 1, Name: "vault"}}))
	require.Contains(t, describeAcceptedLoss(&pb.AcceptedLoss{}, nil), "has accepted nothing")
}
