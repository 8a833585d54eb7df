package metadata

import (
	"encoding/binary"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

var bulkCommands = rpc.ExecuteCommands.WithLabel(admission.Label{Class: admission.ClassBulk})

func appendTestCommand(commands []byte, timeoutMs uint64, key keys.RangeKey, body []byte) []byte {
	return packed.AppendField(packed.AppendField(binary.AppendUvarint(append(commands, 7), timeoutMs), key), body)
}

func TestEachCommandOfABatchHasItsOwnOutcome(t *testing.T) {
	runWithSingleNode(t, func(t *testing.T, n *singleNode) {
		deletion, err := clusterversion.EncodeCommand(&pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: &pb.DeleteObject{}}}, clusterversion.Version2)
		require.NoError(t, err)
		commands := appendTestCommand([]byte{5}, 0, testKey, deletion)
		commands = appendTestCommand(commands, 1000, keys.MakeObjectKey(testBucketID+1, "key"), deletion)
		commands = appendTestCommand(commands, 1000, testKey, []byte{0xff})
		commands = appendTestCommand(commands, 1000, testKey, deletion)
		commands = append(commands, 7, 1, 100, 0)
		response, err := bulkCommands.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, &pb.CommandBatch{Commands: commands})
		require.NoError(t, err)
		outcomes, failures := map[uint64]error{}, map[uint32]error{}
		for input := (packed.Decoder{Data: response.Results}); len(input.Data) > 0; {
			index, outcome := input.ReadVarint(), new(pb.Outcome)
			require.NoError(t, outcome.UnmarshalVT(input.ReadField()))
			outcomes[index] = object.DecodeError(outcome.Error)
		}
		for _, failure := range response.Failures {
			failures[failure.Index] = object.DecodeError(failure.Error)
		}
		require.Len(t, outcomes, 2)
		require.NoError(t, outcomes[3])
		require.ErrorIs(t, outcomes[1], object.NoSuchBucket)
		require.ErrorContains(t, failures[2], "has the unknown field")
		require.ErrorIs(t, failures[0], object.SlowDown)
		require.ErrorIs(t, failures[4], object.InvalidArgument)

		_, err = bulkCommands.Call(t.Context(), n.endpoint.Client, n.endpoint.Address, &pb.CommandBatch{Commands: []byte{100, 0}})
		require.ErrorIs(t, err, object.InvalidArgument)
	})
}

func TestSlowCommandDelaysTheOthersOfItsBatchOnlyBriefly(t *testing.T) {
	for class, expectedDelay := range map[admission.Class]time.Duration{admission.ClassBulk: maxResultDelay, admission.ClassInteractive: 0} {
		synctest.Test(t, func(t *testing.T) {
			credentials, err := rpc.NewCredentials([]byte(rpctest.Secret))
			require.NoError(t, err)
			server := rpc.NewServer("local", credentials, slog.New(slog.DiscardHandler))
			client := rpc.NewClient(rpc.ClientOptions{Credentials: credentials, LocalServer: server})
			defer client.Close()
			batch, responses := &commandBatch{waitingCount: 3}, make(chan []byte, 3)
			rpc.ExecuteCommands.HandleAsync(server, func(_ *pb.CommandBatch, _ buffer.Slice, reply rpc.Reply[*pb.CommandResults]) {
				batch.reply = reply
			})
			pending := rpc.ExecuteCommands.WithLabel(admission.Label{Class: class}).Start(client, "local", &pb.CommandBatch{}, buffer.Slice{},
				func(response *pb.CommandResults, _ buffer.Slice, _ error) { responses <- response.GetResults() })
			for index, expected := range []time.Duration{expectedDelay, expectedDelay, 0} {
				start := time.Now()
				batch.addResult(uint32(index), []byte("a"), 0, nil)
				require.Equal(t, []byte{byte(index), 1, 'a'}, <-responses)
				require.Equal(t, expected, time.Since(start))
			}
			require.False(t, pending.Cancel(), "the call is still in progress")
		})
	}
}
