package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// Applying any of these commands would stop the store.
func TestLeaderRefusesCommandsThatItCannotApply(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
		for _, key := range []keys.RangeKey{testKey, keys.MakeSystemKey(), keys.MakeVolumeKey(1)} {
			for _, body := range [][]byte{{0xff}, unknownField} {
				request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_COMMAND, Key: key, Body: body}
				_, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
				require.ErrorContains(t, err, "has the unknown field", "key %s, command %x", key, body)
			}
		}
		require.NoError(t, n.createObject("token"))
	})
}
