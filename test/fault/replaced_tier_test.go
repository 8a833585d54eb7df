//go:build linux

package fault

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/history"
)

// Two metadata nodes and a gateway keep running behind a partition while `recover` skips those nodes.
func TestReplacedTierServesNothingBehindAPartition(t *testing.T) {
	t.Parallel()
	s := startScenario(t, cluster.Options{MetadataCount: 3, StorageCount: 3, GatewayCount: 2})
	newClient := func(gatewayIndex int, operationTimeout time.Duration) *client.Client {
		options := s.getWorkloadConfig().Client
		options.Endpoints, options.DropProbability = options.Endpoints[gatewayIndex:][:1], 0
		options.OperationTimeout = cmp.Or(operationTimeout, options.OperationTimeout)
		created := client.New(options)
		t.Cleanup(created.Close)
		return created
	}
	formerClient, currentClient := newClient(0, 0), newClient(1, 0)
	sendRequest := func(sender *client.Client, kind history.Kind, key string) history.Response {
		return sender.Send(0, history.Request{Kind: kind, Bucket: "backups", Key: key}).Response
	}
	requireSuccess := func(response history.Response) { require.True(t, response.IsSuccess(), "%+v", response) }
	requireSuccess(sendRequest(formerClient, history.CreateBucket, ""))
	// An empty object needs no storage node.
	requireSuccess(sendRequest(formerClient, history.PutObject, "manifest"))
	var status struct {
		Nodes   []struct{ Name, Address string }
		Archive struct {
			Lag                  float64 `json:"lag_seconds"`
			IncompleteRangeCount int     `json:"incomplete_range_count"`
			UnreportedRangeCount int     `json:"unreported_range_count"`
		}
	}
	writtenAt := time.Now()
	require.NoError(t, s.cluster.WaitUntil(func() error {
		age := time.Since(writtenAt)
		output, err := s.cluster.RunCommand(t.Context(), "status", "--json")
		if err = errors.Join(err, json.Unmarshal(output, &status)); err == nil &&
			(status.Archive.IncompleteRangeCount+status.Archive.UnreportedRangeCount > 0 || status.Archive.Lag >= age.Seconds()) {
			err = fmt.Errorf("the archive lacks the object: %+v", status.Archive)
		}
		return err
	}))

	formerNodes := slices.Concat(s.cluster.ListNodes(cluster.Metadata)[:2], s.cluster.ListNodes(cluster.Gateway)[:1])
	s.cluster.Network.Partition(formerNodes, slices.DeleteFunc(s.cluster.ListNodes(), func(node *cluster.Node) bool {
		return slices.Contains(formerNodes, node)
	}))
	// The proxies do not partition the command, so it reaches those nodes at a closed port.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, errors.Join(err, listener.Close()))
	arguments := []string{"recover", "--skip-absent-nodes"}
	for _, node := range status.Nodes {
		if node.Name == formerNodes[0].Name || node.Name == formerNodes[1].Name {
			arguments = append(arguments, "--address-map", node.Address+"="+listener.Addr().String())
		}
	}
	require.NoError(t, s.cluster.WaitUntil(func() error {
		_, err := s.cluster.RunCommand(t.Context(), arguments...)
		return err
	}))
	requireSuccess(sendRequest(currentClient, history.DeleteObject, "manifest"))
	require.Equal(t, "NoSuchKey", sendRequest(currentClient, history.GetObject, "manifest").Code)

	for _, kind := range []history.Kind{history.GetObject, history.PutObject} {
		// The client repeats a refused request until its timeout, which exceeds the time for which a gateway holds one.
		response := sendRequest(newClient(0, 5*time.Second), kind, "manifest")
		require.False(t, response.IsSuccess(), "%+v", response)
	}
}
