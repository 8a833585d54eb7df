package metadata

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

func TestAnswerNamesTheTermThatItsCallerMustConfirm(t *testing.T) {
	for name, query := range map[string]*pb.Query{
		"lookup":          {Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}},
		"object listing":  {Operation: &pb.Query_List{List: &pb.List{Kind: pb.ListKind_LIST_KIND_OBJECTS, Limit: 1}}},
		"version listing": {Operation: &pb.Query_List{List: &pb.List{Kind: pb.ListKind_LIST_KIND_VERSIONS, Limit: 1}}},
		"contended key":   {Operation: &pb.Query_GetObject{GetObject: &pb.GetObject{}}},
	} {
		runWithSingleNode(t, func(t *testing.T, n *singleNode) {
			body, err := query.MarshalVT()
			require.NoError(t, err)
			if name == "contended key" {
				// The first writer holds the key's lock, and the second waits for it.
				require.NoError(t, n.checkCreation(testKey, "first"))
				finished := make(chan error)
				go func() { finished <- n.checkCreation(testKey, "second") }()
				defer func() { require.NoError(t, <-finished) }()
				synctest.Wait()
			}
			location, _ := n.store.LocateRange(testKey)
			replicaID := location.Range.Replicas[0].ReplicaId
			request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: testKey, Body: body, CallerProbe: &pb.CallerProbe{
				RangeId: location.Range.RangeId, Generation: location.Range.Generation, LeaderReplicaId: replicaID, VoterIds: []uint64{replicaID}}}
			response, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
			require.NoError(t, err, name)
			require.Equal(t, location.Term, response.UnconfirmedTerm, name)

			request.CallerProbe.Generation++
			response, err = rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
			require.NoError(t, err, name)
			require.Zero(t, response.UnconfirmedTerm, name)
			require.True(t, location.EqualVT(response.Hints[0]), name)
		})
	}
}
