//go:build linux

package fault

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/cluster"
	"github.com/rangestore/rangestore/test/fault/workload"
)

const (
	grayNetworkDelay = 150 * time.Millisecond
	// A throttled node runs for a tenth of the time, and its pauses are too short for any failure detector.
	throttledRunTime   = 20 * time.Millisecond
	throttledPauseTime = 180 * time.Millisecond
	// slowUploadCount uploads of 8 MiB exceed the default buffers of one gateway.
	slowUploadCount = 40
	// uploadTimeout is how long the server waits for the next byte of a request body.
	uploadTimeout = 50 * time.Second
)

// getSlowness returns the behavior of slow clients. The long run's stalls can exceed the commit floor.
func getSlowness() client.Slowness {
	return client.Slowness{MaxTransferTime: selectSize(time.Second, 3*time.Second), MaxStallTime: selectSize(2*time.Second, 25*time.Second),
		DisconnectProbability: 0.2}
}

// newStalledClients returns, in the long run, slow clients of whose stalls a fifth exceeds the server's upload timeout.
func newStalledClients(config workload.Config) *workload.SlowClients {
	// Each attempt of an operation may stall again.
	const maxStallCount = 7
	slowness := getSlowness()
	slowness.MaxStallTime = selectSize(slowness.MaxStallTime, uploadTimeout*5/4)
	config.Client.OperationTimeout = max(config.Client.OperationTimeout, maxStallCount*slowness.MaxStallTime)
	return workload.NewSlowClients("stalled-clients", config, slowness)
}

// getLoadFaultTime is long enough, in the long run, for a slow node to be excluded while the fault lasts.
func getLoadFaultTime() time.Duration { return selectSize(3*time.Second, 12*time.Second) }

// listLoadFaults returns the gray failures, and the bursts of another tenant.
func listLoadFaults(bursts *workload.Bursts) []fault {
	sendOverload := func(s *scenario, _ *cluster.Node) {
		s.checkBurstResponses(bursts.SendOverload(s.Context(), selectSize(300, 2000), getLoadFaultTime()))
	}
	sendSlowUploads := func(s *scenario, _ *cluster.Node) {
		slowness := client.Slowness{MaxTransferTime: getLoadFaultTime(), MaxStallTime: time.Second, DisconnectProbability: 0.7}
		s.checkBurstResponses(bursts.SendSlowUploads(s.Context(), s.random.IntN(len(s.cluster.ListEndpoints())), slowUploadCount, slowness))
	}
	faults := []fault{
		{"overload the cluster, and delay the traffic of", combineFaults(sendOverload, (*scenario).delayTraffic)},
		{"send slow uploads, and throttle", combineFaults(sendSlowUploads, (*scenario).throttleNode)},
	}
	return append(faults, selectSize(nil, []fault{
		{"delay the traffic of", (*scenario).delayTraffic},
		{"throttle", (*scenario).throttleNode},
		{"overload the cluster, including", sendOverload},
		{"overload the cluster, and throttle", combineFaults(sendOverload, (*scenario).throttleNode)},
	})...)
}

// combineFaults injects two faults at once. background must neither use scenario.random nor stop the test.
func combineFaults(foreground, background func(*scenario, *cluster.Node)) func(*scenario, *cluster.Node) {
	return func(s *scenario, node *cluster.Node) {
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() { background(s, node) })
		foreground(s, node)
	}
}

func (s *scenario) delayTraffic(node *cluster.Node) {
	s.cluster.Network.Delay(node, grayNetworkDelay)
	time.Sleep(getLoadFaultTime())
	s.cluster.Network.RemovePartitions()
}

func (s *scenario) throttleNode(node *cluster.Node) {
	for start := time.Now(); time.Since(start) < getLoadFaultTime(); time.Sleep(throttledRunTime) {
		node.Pause()
		time.Sleep(throttledPauseTime)
		node.Resume()
	}
}

func (s *scenario) checkBurstResponses(counts workload.ResponseCounts) {
	s.logEvent("responses to the burst: %v", counts)
	// The clock faults can leave the client with an outdated signing offset.
	assert.Subset(s, []string{"OK", "no response", "SlowDown", "ServiceUnavailable", "RequestTimeTooSkewed"}, slices.Collect(maps.Keys(counts)))
}
