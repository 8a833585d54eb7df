package requesttoken

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// The expected values are those of the fourth release.
func TestStoredIDsNeverChange(t *testing.T) {
	for builder, expected := range map[Builder][6]string{
		{AccessKeyID: "agent", InvocationID: "invocation"}: {
			"8de74f44554c5a4b1f9e6556863d7b16", "", "415971b911ddbfc7",
			"251572ed2daae2485ca11185bb2e2587", "c2423ab7149eb8ceeb499b8553df5297", "4181f47cc78b94855428866294c152de",
		},
		{AccessKeyID: "agent", ClientToken: "job"}: {
			"7f72c9625dd49bd2eebe443dfc6dbdc3", "649e0a28eefdfdecba3bba17ae95b833", "415971b911ddbfc7",
			"1e0680fca0a5ecc4892b59aeaec8aec2", "191a0c6bbfe9702f564f2c473bb014b8", "4a6b58c6b176706923f48f6a213ffc3c",
		},
	} {
		put := &pb.PutObject{Attributes: &pb.ObjectAttributes{Tags: []*pb.Attribute{{Name: "b"}, {Name: "a"}}}}
		command := &pb.Command{Operation: &pb.Command_PutObject{PutObject: put}}
		token := builder.BuildToken(Parameters{ItemIndex: 1, Command: command, Description: "source"}, 0)
		change := &pb.BucketChange{Name: "bucket", Change: &pb.BucketChange_SetTags{SetTags: &pb.AttributeList{}}}
		for index, actual := range [][]byte{
			token.Id, token.OperationId, token.Fingerprint,
			DeriveNextToken(token).Id, builder.DeriveChangeID(change), builder.DeriveChangeTokenID(change),
		} {
			require.Equal(t, expected[index], fmt.Sprintf("%x", actual), "value %d of %+v", index, builder)
		}
	}
	require.Equal(t, "0381f45a56c9e06260", fmt.Sprintf("%x", EncodeDeclaredBody(3, DigestSHA256, "digest")))
}

func TestEmptyPartEncodingIsThatOfItsCommand(t *testing.T) {
	encoded, err := (&pb.Command{Operation: &pb.Command_CommitPart{CommitPart: &pb.CommitPart{}}}).MarshalVT()
	require.NoError(t, err)
	require.Equal(t, emptyPartEncoding, string(encoded))
}
