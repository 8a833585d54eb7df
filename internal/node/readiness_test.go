package node_test

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/node"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/witness"
)

// The controller changes the witness set about a second after a node has joined. Dropped requests prolong that time.
func TestStorageNodeIsReadyOnlyAsAWitness(t *testing.T) {
	t.Parallel()
	const formerCount = 3
	basePort, releasePorts, err := devtest.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(releasePorts)
	getAddress := func(index, offset int) string { return fmt.Sprint("127.0.0.1:", basePort+3*index+offset) }
	var isSetFrozen atomic.Bool
	startNode := func(index int) {
		options := node.Options{Name: fmt.Sprint("node-", index), ListenAddress: getAddress(index, 0), AdminAddress: getAddress(index, 1),
			JoinAddresses: []string{getAddress(0, 0)}, Secret: []byte(discoverySecret), Clock: new(clock.Local), Logger: slog.New(slog.DiscardHandler),
			ChooseFault: func(_ string, method rpc.MethodID) rpc.Fault {
				return rpc.Fault{DropRequest: method == witness.ExchangeState.ID && isSetFrozen.Load()}
			}}
		var started *node.Node
		if index == 0 {
			started, err = node.StartMetadata(options, node.MetadataOptions{Directory: t.TempDir(), CacheSize: 8 << 20})
		} else {
			started, err = node.StartStorage(options, node.StorageOptions{Directories: []string{t.TempDir()}, StateDirectories: []string{t.TempDir()}},
				node.GatewayOptions{S3Address: getAddress(index, 2), BufferSize: 128 << 20})
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, started.Close()) })
	}
	for index := range 1 + formerCount {
		startNode(index)
	}
	client, err := admin.NewClient([]byte(discoverySecret), []string{getAddress(0, 0)}, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	_, _, err = client.InitializeCluster(t.Context(), nil)
	require.NoError(t, err)
	hasFormerSet := func() bool {
		response, _ := witness.RegisterBoot.Call(t.Context(), client.Transport, getAddress(1, 0), &pb.BootRequest{IsReadOnly: true})
		// During the first change, the members are all storage nodes, and their successors may be fewer.
		set := response.GetStamp().GetSet()
		return len(set.GetMembers()) == formerCount && !witness.IsChanging(set)
	}
	require.Eventually(t, hasFormerSet, discoveryTimeout, 50*time.Millisecond)

	isSetFrozen.Store(true)
	startNode(1 + formerCount)
	probeReadiness := func() string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+getAddress(1+formerCount, 1)+"/health/ready", nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return strings.TrimSpace(string(body))
	}
	var answer string
	require.Eventually(t, func() bool {
		answer = probeReadiness()
		return !strings.Contains(answer, "no recent heartbeat response")
	}, discoveryTimeout, 50*time.Millisecond)
	require.Contains(t, answer, "witness set")

	isSetFrozen.Store(false)
	require.Eventually(t, func() bool { return probeReadiness() == "ok" }, discoveryTimeout, 50*time.Millisecond)
}
