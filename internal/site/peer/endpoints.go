package peer

import (
	"context"
	"sync"
	"time"
)

const (
	// probeInterval is the least time between two probes of an endpoint.
	probeInterval = 10 * time.Second
	// maxProbeWait bounds how long requests wait for the first answer to the probes that follow a failure.
	maxProbeWait = time.Second
	// maxBackoff bounds endpoint.backoff, which is reset after that long without a failure.
	maxBackoff = 5 * time.Minute
)

type endpoint struct {
	url string
	// endpointSet.mutex guards these. isAvoided lasts until an answer other than ServiceUnavailable.
	isAvoided, isProbing bool
	probedAt             time.Time
	// Until backoffEnd, other endpoints that answer are preferred, because one that fails requests can still pass a probe.
	backoff    time.Duration
	backoffEnd time.Time
}

// startBackoff doubles the backoff at each relapse.
func (e *endpoint) startBackoff() {
	if time.Since(e.backoffEnd) > maxBackoff {
		e.backoff = 0
	}
	e.backoff = min(max(2*e.backoff, probeInterval), maxBackoff)
	e.backoffEnd = time.Now().Add(e.backoff)
}

// endpointSet spreads requests over the endpoints that answer. Only probes go to the others, because a request waits
// stallTimeout for one that hangs, and its failure ends all transfers of its link. It is safe for concurrent use.
type endpointSet struct {
	endpoints []*endpoint
	// sendProbe reports its result like any request.
	sendProbe func(*endpoint)

	mutex     sync.Mutex
	nextIndex int
	// probeWait ends at the first answer after a failure. It is nil before the first failure.
	probeWait    context.Context
	endProbeWait context.CancelFunc
}

// chooseEndpoint returns an avoided endpoint only if all are avoided.
func (s *endpointSet) chooseEndpoint(ctx context.Context) (_ *endpoint, isAvoided bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wait := s.probeWait; wait != nil && wait.Err() == nil {
		s.mutex.Unlock()
		select {
		case <-wait.Done():
		case <-ctx.Done():
		}
		s.mutex.Lock()
	}
	s.startDueProbes()
	// The first cycle also skips the endpoints in backoff. The last step, one beyond both cycles, rotates among avoided endpoints.
	var chosen *endpoint
	for step := range 2*len(s.endpoints) + 1 {
		s.nextIndex = (s.nextIndex + 1) % len(s.endpoints)
		if chosen = s.endpoints[s.nextIndex]; !chosen.isAvoided && (step >= len(s.endpoints) || time.Now().After(chosen.backoffEnd)) {
			break
		}
	}
	return chosen, chosen.isAvoided
}

// startDueProbes requires s.mutex.
func (s *endpointSet) startDueProbes() {
	for _, probed := range s.endpoints {
		if probed.isAvoided && !probed.isProbing && time.Since(probed.probedAt) >= probeInterval {
			probed.isProbing, probed.probedAt = true, time.Now()
			go func() {
				s.sendProbe(probed)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				probed.isProbing = false
			}()
		}
	}
}

// recordFailure also probes the other endpoints, because a whole failure domain may have failed. Without isCertain, the
// cause may be the requested bucket, so only a probe decides about failed.
func (s *endpointSet) recordFailure(failed *endpoint, isCertain bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if failed.isAvoided || len(s.endpoints) == 1 {
		return
	}
	if isCertain {
		failed.startBackoff()
	}
	areAllAvoided := true
	for _, other := range s.endpoints {
		other.isAvoided = other.isAvoided || other == failed && isCertain || time.Since(other.probedAt) >= probeInterval
		areAllAvoided = areAllAvoided && other.isAvoided
	}
	if s.startDueProbes(); areAllAvoided {
		s.probeWait, s.endProbeWait = context.WithTimeout(context.Background(), maxProbeWait)
	}
}

func (s *endpointSet) recordAnswer(answering *endpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if answering.isAvoided = false; s.endProbeWait != nil {
		s.endProbeWait()
	}
}
