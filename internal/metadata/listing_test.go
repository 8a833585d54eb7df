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
				results := n.startListing(test.delimiter, test.startKey)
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

// startListing lists the objects under "m/".
func (n *singleNode) startListing(delimiter, startKey string) <-chan error {
	t := n.t
	list := &pb.List{Kind: pb.ListKind_LIST_KIND_OBJECTS, Prefix: []byte("m/"), Delimiter: []byte(delimiter), Limit: 10}
	query, err := (&pb.Query{Operation: &pb.Query_List{List: list}}).MarshalVT()
	require.NoError(t, err)
	results := make(chan error, 1)
	go func() {
		request := &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_QUERY, Key: keys.MakeObjectKey(testBucketID, startKey), Body: query}
		_, err := rpc.ExecuteRange.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, request)
		results <- err
	}()
	return results
}

func TestDeferredListingWaitsForNoUnrelatedCommand(t *testing.T) {
	create, deletion := objectstatetest.NewCreateUpload(nil, nil), objectstatetest.NewDelete(nil, nil)
	type pending = map[string]*pb.Command
	for name, test := range map[string]struct {
		delimiter          string
		awaited, unrelated pending
	}{
		"new uploads":  {"", pending{"m/b/1": makeStampablePut(), "m/a/1": deletion}, pending{"m/b/1": create, "m/c": create}},
		"new prefixes": {"/", pending{"m/b/1": makeStampablePut(), "m/d/1": makeStampablePut()}, pending{"m/a/2": makeStampablePut(), "m/b/2": create}},
		"new key in a prefix that a deletion empties": {"/", pending{"m/a/1": deletion, "m/a/2": makeStampablePut()}, pending{"m/a/3": create}},
	} {
		// Each of the awaited commands ends last in one run.
		for lastKey := range test.awaited {
			runWithSingleNode(t, func(t *testing.T, n *singleNode) {
				require.NoError(t, n.sendCommand(pb.RequestKind_REQUEST_KIND_COMMAND, keys.MakeObjectKey(testBucketID, "m/a/1"), makeStampablePut()))
				receivers := map[string]replica.ResultReceiver{}
				for key, command := range test.awaited {
					receivers[key] = stampPendingCommand(t, n.stamper, key, command)
				}
				for key, command := range test.unrelated {
					defer stampPendingCommand(t, n.stamper, key, command).ReceiveResult(nil, nil)
				}
				results := n.startListing(test.delimiter, "")
				time.Sleep(100 * time.Millisecond)
				for key, receiver := range receivers {
					if key != lastKey {
						receiver.ReceiveResult(nil, nil)
					}
				}
				time.Sleep(100 * time.Millisecond)
				require.Empty(t, results, name)
				receivers[lastKey].ReceiveResult(nil, nil)
				time.Sleep(100 * time.Millisecond)
				require.Len(t, results, 1, name)
				require.NoError(t, <-results, name)
			})
		}
	}
}
