package replica

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// A read waits for the entries in flight, so a burst of small commands must not become one entry.
func TestBurstIsDividedIntoBoundedEntries(t *testing.T) {
	t.Parallel()
	const commandCount = 20 * maxEntryCommandCount
	c, key := startTestCluster(t, 1, 1), makeTestKey(1)
	c.appendToKey(key, []byte("first"))
	s := c.waitForLeader(key).getStore()
	r := s.registry.findByKey(key)
	var answers sync.WaitGroup
	var failureCount atomic.Int64
	answers.Add(commandCount)
	r.mutex.Lock()
	firstIndex := r.applied.Index
	for range commandCount {
		s.Propose(key, []byte("x"), func(_ []byte, err error) {
			if err != nil {
				failureCount.Add(1)
			}
			answers.Done()
		})
	}
	r.mutex.Unlock()
	answers.Wait()
	require.Zero(t, failureCount.Load())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.GreaterOrEqual(t, r.applied.Index-firstIndex, uint64(commandCount/maxEntryCommandCount))
}
