package operator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/rangeprobe"
)

// Each span has several ranges, like one that no metadata node has reported to the controller.
func TestRangeProbeNamesOnlyTheSpansThatItHasRead(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	getAddress := func(index int) string {
		arguments := cluster.Nodes[index].Arguments
		return arguments[slices.Index(arguments, "--listen")+1]
	}
	metadataAddress, proberAddress, peerAddress := getAddress(0), getAddress(1), getAddress(2)
	objects := keys.SpaceObject.GetSpan()
	spans := []*pb.ProbedSpan{{StartKey: keys.MakeSystemKey(), EndKey: objects.Start}, {StartKey: objects.Start, EndKey: objects.End}}
	probeSpans := func(silentAddress string) (*pb.RangeProbeResponse, error) {
		request := &pb.RangeProbeRequest{SilentAddresses: []string{silentAddress}, Spans: spans}
		return rangeprobe.Method.Call(t.Context(), cluster.Admin.Transport, proberAddress, request)
	}
	require.Eventually(t, func() bool {
		response, _ := probeSpans(metadataAddress)
		return slices.Equal([]uint32{0, 1}, response.GetServedIndexes())
	}, time.Minute, 100*time.Millisecond)

	cluster.Nodes[0].Kill()
	// The probe attempts the reads only for the peer, which answers.
	for _, address := range []string{metadataAddress, peerAddress} {
		response, err := probeSpans(address)
		require.NoError(t, err)
		require.Empty(t, response.ServedIndexes)
	}
}
