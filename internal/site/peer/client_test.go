package peer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	endpointCount     = 12
	roundTripTime     = 50 * time.Millisecond
	unavailableBucket = "unavailable"
)

type endpointFault string

const (
	refusesConnections endpointFault = "refuses connections"
	hangs              endpointFault = "hangs"
	isPartitioned      endpointFault = "is partitioned from its cluster"
	// answersOnlyProbes is the effect of dropped large packets, or of a partition from the storage nodes.
	answersOnlyProbes endpointFault = "answers only probes"
)

// fakeSite has endpointCount endpoints, of which the first failedCount have fault. All refuse the requests for unavailableBucket.
type fakeSite struct {
	client *Client
	fault  endpointFault

	mutex       sync.Mutex
	failedCount int
	// answerCounts and probeCount count the requests with and without a body.
	answerCounts map[string]int
	probeCount   int
}

func formatHost(index int) string { return fmt.Sprintf("node-%02d", index) }

func (s *fakeSite) setFailedCount(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failedCount, s.answerCounts, s.probeCount = count, map[string]int{}, 0
}

func (s *fakeSite) getCounts() (answeringCount, probeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.answerCounts), s.probeCount
}

func (s *fakeSite) RoundTrip(request *http.Request) (*http.Response, error) {
	s.mutex.Lock()
	isFailed := request.URL.Host < formatHost(s.failedCount) && (s.fault != answersOnlyProbes || request.ContentLength > 0)
	if request.ContentLength == 0 {
		s.probeCount++
	} else if !isFailed {
		s.answerCounts[request.URL.Host]++
	}
	s.mutex.Unlock()
	content, err := io.ReadAll(request.Body)
	if err != nil {
		return nil, err
	}
	arrival := time.After(roundTripTime)
	if isFailed && (s.fault == hangs || s.fault == answersOnlyProbes) {
		arrival = nil
	} else if isFailed && s.fault == isPartitioned {
		arrival = time.After(maxWaitDuration)
	}
	select {
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	case <-arrival:
	}
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {ContentType}}, Body: http.NoBody}
	switch {
	case isFailed && s.fault == refusesConnections:
		return nil, syscall.ECONNREFUSED
	case isFailed, bytes.Contains(content, []byte(unavailableBucket)):
		content, err = (&pb.Error{Code: string(object.ServiceUnavailable)}).MarshalVT()
		response.StatusCode, response.Body = http.StatusServiceUnavailable, io.NopCloser(bytes.NewReader(content))
	}
	return response, err
}

// callSite sends one request for bucket.
func (s *fakeSite) callSite(bucket string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err := s.client.CallPeer(ctx, &pb.PeerRequest{Link: &pb.LinkName{Bucket: bucket}})
	return err
}

func newFakeSite(t *testing.T, fault endpointFault, failedCount int) *fakeSite {
	config := &pb.Peer{Name: "a"}
	for index := range endpointCount {
		config.Endpoints = append(config.Endpoints, "http://"+formatHost(index))
	}
	client, err := NewClient(config, "key")
	require.NoError(t, err)
	t.Cleanup(client.Close)
	site := &fakeSite{client: client, fault: fault}
	client.transport.RegisterProtocol("http", site)
	site.setFailedCount(failedCount)
	return site
}

// runWithFailedEndpoints runs test for each endpointFault that fails probes too.
func runWithFailedEndpoints(t *testing.T, failedCount int, test func(*testing.T, *fakeSite)) {
	for _, fault := range []endpointFault{refusesConnections, hangs, isPartitioned} {
		t.Run(string(fault), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newFakeSite(t, fault, failedCount)) })
		})
	}
}

func TestFailedEndpointsDelayOnlyOneRequest(t *testing.T) {
	t.Parallel()
	const failedCount, requestCount = 5, 2000
	runWithFailedEndpoints(t, failedCount, func(t *testing.T, site *fakeSite) {
		startedAt := time.Now()
		for range requestCount {
			require.NoError(t, site.callSite("backups", time.Hour))
		}
		require.Less(t, time.Since(startedAt), requestCount*roundTripTime+stallTimeout+maxProbeWait)
		answeringCount, _ := site.getCounts()
		require.Equal(t, endpointCount-failedCount, answeringCount)

		site.setFailedCount(0)
		for startedAt = time.Now(); time.Since(startedAt) < probeInterval+stallTimeout; {
			require.NoError(t, site.callSite("backups", time.Second))
		}
		answeringCount, _ = site.getCounts()
		require.Equal(t, endpointCount, answeringCount, "the endpoints that have returned get no requests")
	})
}

func TestEndpointThatAnswersOnlyProbesDelaysFewRequests(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Minute
		site, stallCount := newFakeSite(t, answersOnlyProbes, 1), 0
		sendRequests := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
				startedAt := time.Now()
				require.NoError(t, site.callSite("backups", time.Hour))
				if time.Since(startedAt) >= stallTimeout {
					stallCount++
				}
			}
		}
		sendRequests(duration)
		require.Less(t, stallCount, 10)

		site.setFailedCount(0)
		sendRequests(6 * time.Minute)
		answeringCount, _ := site.getCounts()
		require.Equal(t, endpointCount, answeringCount, "the endpoint that has recovered gets no requests")
	})
}

func TestEndpointInBackoffServesOnceTheOthersFail(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		site := newFakeSite(t, refusesConnections, endpointCount-1)
		last := site.client.endpoints[endpointCount-1]
		last.backoffEnd = time.Now().Add(time.Hour)
		for range 100 {
			require.NoError(t, site.callSite("backups", time.Second))
			time.Sleep(time.Second)
		}
	})
}

func TestRequestsWithAShortDeadlineAvoidFailedEndpoints(t *testing.T) {
	t.Parallel()
	runWithFailedEndpoints(t, 5, func(t *testing.T, site *fakeSite) {
		failureCount := 0
		for range 100 {
			if site.callSite("backups", 3*time.Second) != nil {
				failureCount++
			}
			time.Sleep(time.Second)
		}
		require.LessOrEqual(t, failureCount, 1)
	})
}

func TestFirstRequestAfterAnOutageOfAllEndpointsIsNotDelayed(t *testing.T) {
	t.Parallel()
	const outageDuration = time.Minute
	runWithFailedEndpoints(t, endpointCount, func(t *testing.T, site *fakeSite) {
		startedAt := time.Now()
		for time.Since(startedAt) < outageDuration {
			require.ErrorIs(t, site.callSite("backups", time.Hour), object.ServiceUnavailable)
		}
		_, probeCount := site.getCounts()
		require.LessOrEqual(t, probeCount, endpointCount*int(time.Since(startedAt)/probeInterval+1))
		site.setFailedCount(0)
		require.NoError(t, site.callSite("backups", 2*roundTripTime))
	})
}

func TestUnavailableBucketLeavesTheEndpointsInUse(t *testing.T) {
	t.Parallel()
	runWithFailedEndpoints(t, 0, func(t *testing.T, site *fakeSite) {
		for range 10 * endpointCount {
			err := site.callSite(unavailableBucket, 4*roundTripTime)
			require.ErrorIs(t, err, object.ServiceUnavailable)
			require.NotErrorIs(t, err, ErrUnreachable)
			require.NoError(t, site.callSite("backups", 3*roundTripTime))
		}
	})
}
