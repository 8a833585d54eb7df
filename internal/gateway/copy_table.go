package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// copyGracePeriod is how long a copy whose client has gone continues, so that a retry can take it over.
const copyGracePeriod = 5 * time.Second

// copyTable has the running copies that a client may retry.
type copyTable struct {
	mutex   sync.Mutex
	running map[copyKey]*runningCopy
}

type copyKey struct {
	target               ObjectName
	tokenID, fingerprint string
}

type runningCopy struct {
	// requestCount is the number of requests whose clients wait for the copy. It is guarded by copyTable.mutex.
	requestCount int
	cancel       context.CancelFunc
	// sourceVersionID is set before started is closed.
	sourceVersionID string
	started, done   chan struct{}
}

// joinCopy calls execute once no other request of this gateway executes the same token. It then finds that one's outcome.
func (g *Gateway) joinCopy(
	ctx context.Context, target ObjectName, token *pb.RequestToken, onStart func(sourceVersionID string),
	execute func(ctx context.Context, onStart func(sourceVersionID string)) (*pb.Outcome, error),
) (*pb.Outcome, error) {
	reportStart := func(sourceVersionID string) {
		if onStart != nil {
			onStart(sourceVersionID)
			onStart = nil
		}
	}
	if token.IsGenerated {
		return execute(ctx, reportStart)
	}
	key := copyKey{target, string(token.Id), string(token.Fingerprint)}
	copyContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	own := &runningCopy{cancel: cancel, started: make(chan struct{}), done: make(chan struct{})}
	for other := g.copies.addRequest(key, own); other != own; other = g.copies.addRequest(key, own) {
		err := other.waitUntilDone(ctx, reportStart)
		if g.copies.removeRequest(other); err != nil {
			return nil, convertMetadataError(err)
		}
	}
	defer g.copies.finishCopy(key, own)
	defer context.AfterFunc(ctx, func() { g.copies.removeRequest(own) })()
	return execute(copyContext, func(sourceVersionID string) {
		own.sourceVersionID = sourceVersionID
		close(own.started)
		reportStart(sourceVersionID)
	})
}

func (c *runningCopy) waitUntilDone(ctx context.Context, onStart func(sourceVersionID string)) error {
	for started := c.started; ; started = nil {
		select {
		case <-started:
			onStart(c.sourceVersionID)
		case <-c.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// addRequest returns the running copy of key, which is candidate if there was none.
func (t *copyTable) addRequest(key copyKey, candidate *runningCopy) *runningCopy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.running == nil {
		t.running = map[copyKey]*runningCopy{}
	}
	if t.running[key] == nil {
		t.running[key] = candidate
	}
	t.running[key].requestCount++
	return t.running[key]
}

func (t *copyTable) removeRequest(running *runningCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running.requestCount--
	time.AfterFunc(copyGracePeriod, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if running.requestCount == 0 {
			running.cancel()
		}
	})
}

func (t *copyTable) finishCopy(key copyKey, running *runningCopy) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.running, key)
	close(running.done)
}
