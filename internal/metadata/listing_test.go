package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc"
)

func TestObjectListingWaitsOnlyForCommandsThatCanChangeItsEntries(t *testing.T) {
	put, deletion := makeStampablePut(), objectstatetest.NewDelete(nil, nil)
	complete, create := objectstatetest.NewComplete(nil, nil, nil), objectstatetest.NewCreateUpload(nil, nil)
	rollback := &pb.Command{Operation: &pb.Command_RollBackKeys{RollBackKeys: &pb.RollBackKeys{}}}
	type pending = map[string]*pb.Command
	for name, test := range map[string]struct {
		commands            pending
		delimiter, startKey string
		isDeferred          bool
	}{
		"new upload":                      {pending{"m/b/1": create}, "", "", false},
		"new key without a delimiter":     {pending{"m/a/2": put}, "", "", true},
		"new keys in a listed prefix":     {pending{"m/a/2": put, "m/a/3": complete}, "/", "", false},
		"new prefix":                      {pending{"m/a/2": put, "m/b/1": complete}, "/", "", true},
		"new key outside any prefix":      {pending{"m/a": put}, "/", "", true},
		"prefix with only earlier keys":   {pending{"m/a/3": put}, "/", "m/a/2", true},
		"deletion in a listed prefix":     {pending{"m/a/1": deletion}, "/", "", true},
		"deletion outside the listing":    {pending{"n": deletion}, "/", "", false},
		"rollback from an unlisted key":   {pending{"a": rollback}, "/", "", true},
		"new key before the start of all": {pending{"m/a/2": put}, "", "m/b", false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSingleNode(t, func(t *testing.T, n *singleNode) {
				require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, keys.MakeObjectKey(testBucketID, "m/a/1"), makeStampablePut()))
				var receivers []replica.ResultReceiver
				for key, command := range test.commands {
					receivers = append(receivers, stampPendingCommand(t, n.stamper, key, command))
				}
				list := &pb.List{Kind: pb.ListKind_LIST_KIND_OBJECTS, Prefix: []byte("m/"), Delimiter: []byte(test.delimiter), Limit: 10}
				query, err := (&pb.Query{Operation: &pb.Query_List{List: list}}).MarshalVT()
				require.NoError(t, err)
				results := make(chan error, 1)
				go func() {
					request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: keys.MakeObjectKey(testBucketID, test.startKey), Body: query}
					_, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
					results <- err
				}()
				time.Sleep(100 * time.Millisecond)
				require.Equal(t, test.isDeferred, len(results) == 0)
				for _, receiver := range receivers {
					receiver.ReceiveResult(nil, nil)
				}
				require.NoError(t, <-results)
			})
		})
	}
}
