package peer

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	endpointCount = 12
	roundTripTime = 50 * time.Millisecond
)

// fakeSite has endpointCount endpoints, of which the first failedCount refuse connections or hang.
type fakeSite struct {
	isHung bool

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
	isFailed := request.URL.Host < formatHost(s.failedCount)
	if request.ContentLength == 0 {
		s.probeCount++
	} else if !isFailed {
		s.answerCounts[request.URL.Host]++
	}
	s.mutex.Unlock()
	var arrival <-chan time.Time
	if !isFailed || !s.isHung {
		arrival = time.After(roundTripTime)
	}
	select {
	case <-request.Context().Done():
		return nil, context.Cause(request.Context())
	case <-arrival:
	}
	if isFailed {
		return nil, syscall.ECONNREFUSED
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {ContentType}}, Body: http.NoBody}, nil
}

// runWithFailedEndpoints runs test for hung and for refusing endpoints. callSite sends one request.
func runWithFailedEndpoints(t *testing.T, failedCount int, test func(t *testing.T, site *fakeSite, callSite func(timeout time.Duration) error)) {
	for _, isHung := range []bool{false, true} {
		t.Run(fmt.Sprint("isHung=", isHung), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, site := &pb.Peer{Name: "a"}, &fakeSite{isHung: isHung}
				for index := range endpointCount {
					config.Endpoints = append(config.Endpoints, "http://"+formatHost(index))
				}
				client, err := NewClient(config, "key")
				require.NoError(t, err)
				defer client.Close()
				client.transport.RegisterProtocol("http", site)
				site.setFailedCount(failedCount)
				test(t, site, func(timeout time.Duration) error {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					_, err := client.CallPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_GetState{GetState: &pb.Empty{}}})
					return err
				})
			})
		})
	}
}

func TestFailedEndpointsDelayOnlyOneRequest(t *testing.T) {
	t.Parallel()
	const failedCount, requestCount = 5, 2000
	runWithFailedEndpoints(t, failedCount, func(t *testing.T, site *fakeSite, callSite func(time.Duration) error) {
		startedAt := time.Now()
		for range requestCount {
			require.NoError(t, callSite(time.Hour))
		}
		require.Less(t, time.Since(startedAt), requestCount*roundTripTime+stallTimeout+maxProbeWait)
		answeringCount, _ := site.getCounts()
		require.Equal(t, endpointCount-failedCount, answeringCount)

		site.setFailedCount(0)
		for startedAt = time.Now(); time.Since(startedAt) < probeInterval+stallTimeout; {
			require.NoError(t, callSite(time.Second))
		}
		answeringCount, _ = site.getCounts()
		require.Equal(t, endpointCount, answeringCount, "the endpoints that have returned get no requests")
	})
}

func TestRequestsWithAShortDeadlineAvoidFailedEndpoints(t *testing.T) {
	t.Parallel()
	runWithFailedEndpoints(t, 5, func(t *testing.T, _ *fakeSite, callSite func(time.Duration) error) {
		failureCount := 0
		for range 100 {
			if callSite(3*time.Second) != nil {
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
	runWithFailedEndpoints(t, endpointCount, func(t *testing.T, site *fakeSite, callSite func(time.Duration) error) {
		startedAt := time.Now()
		for time.Since(startedAt) < outageDuration {
			require.ErrorIs(t, callSite(time.Hour), ErrUnreachable)
		}
		_, probeCount := site.getCounts()
		require.LessOrEqual(t, probeCount, endpointCount*int(time.Since(startedAt)/probeInterval+1))
		site.setFailedCount(0)
		require.NoError(t, callSite(2*roundTripTime))
	})
}
