package load

import (
	"crypto/rand"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"
)

const (
	// ignoredSeconds is the start of each load that does not count toward its goodput.
	ignoredSeconds = 2
	// onsetDuration is the time that a gateway has to tell an overload from a burst.
	onsetDuration   = 5 * time.Second
	peakDuration    = 5 * time.Second
	peakClientCount = 64
	maxClientCount  = 16000
	// maxKeptCount fits the connections of a gateway with 20,000 descriptors.
	maxKeptCount = 7000
	// probeRate is the requests per second of another tenant.
	probeRate = 50
)

var (
	bodySize         = flag.Int("body-size", 256<<10, "the bytes of each part")
	clientTimeout    = flag.Duration("client-timeout", 2*time.Second, "the time after which a client closes its connection")
	overloadDuration = flag.Duration("overload-duration", 12*time.Second, "the duration of each overload")
	expectsContinue  = flag.Bool("expect-continue", false, "send each body only after 100 Continue")
)

// disruptionMetrics must not grow during an overload.
var disruptionMetrics = []string{"rangestore_key_lease_expirations_total", "rangestore_raft_elections_total", "rangestore_cluster_repaired_bytes"}

// BenchmarkOverload offers a multiple of the measured peak to one gateway of a new cluster, beside another tenant.
func BenchmarkOverload(b *testing.B) {
	for _, protocol := range []string{"http", "https"} {
		for _, connections := range []string{"new", "kept"} {
			for _, factor := range []int{2, 3, 5, 10} {
				b.Run(fmt.Sprintf("%s/%s/%dx", protocol, connections, factor), func(b *testing.B) {
					measureOverload(b, startPinnedCluster(b, protocol == "https"), connections == "kept", float64(factor))
				})
			}
		}
	}
}

func measureOverload(b *testing.B, cluster pinnedCluster, keepsConnections bool, factor float64) {
	body := make([]byte, *bodySize)
	_, _ = rand.Read(body)
	uploads, probes := cluster.prepareParts(b, "aggressor", peakClientCount, 100, body), cluster.prepareParts(b, "other", 4, 250, make([]byte, 4<<10))
	aggressor, other := cluster.newClient(*clientTimeout), cluster.newClient(*clientTimeout)
	defer aggressor.closeConnections()
	defer other.closeConnections()
	aggressor.keepsConnections, aggressor.expectsContinue = keepsConnections, *expectsContinue
	peak := runClosedLoop(aggressor, uploads, peakClientCount, peakDuration).computeGoodput()
	if keepsConnections {
		openConnections(aggressor, min(int(2*factor*peak), maxKeptCount))
	}
	openConnections(other, probeRate)
	disruptionCount := cluster.sumMetrics(b, disruptionMetrics...)

	var group sync.WaitGroup
	var probed *recorder
	group.Go(func() { probed = runOpenLoop(other, probes, probeRate, *overloadDuration) })
	result := runOpenLoop(aggressor, uploads, factor*peak, *overloadDuration)
	group.Wait()

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(peak, "peak/s")
	b.ReportMetric(float64(len(result.listDurations()))/overloadDuration.Seconds()/peak, "offered/peak")
	b.ReportMetric(100*result.computeGoodput()/peak, "goodput-%")
	b.ReportMetric(computeP99Milliseconds(result.lateRefusals), "slowdown-p99-ms")
	b.ReportMetric(computeP99Milliseconds(probed.listDurations()), "other-p99-ms")
	b.ReportMetric(cluster.sumMetrics(b, disruptionMetrics...)-disruptionCount, "disruptions")
	b.Logf("outcomes %v, of the other tenant %v, by second %v", result, probed, result.countsBySecond)
}

// openConnections adds connections that have each served an anonymous request.
func openConnections(sender *client, count int) {
	const workerCount = 8
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for range count / workerCount {
				if stream, err := sender.openConnection(time.Now().Add(sender.timeout)); err == nil {
					if _, isReusable, _ := sender.exchangeMessages(stream, request{header: "GET / HTTP/1.1\r\nHost: localhost\r\n"}); isReusable {
						sender.keepConnection(stream)
					}
				}
			}
		})
	}
	group.Wait()
}
