package workload

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/test/fault/client"
)

const slowWorkerCount = 12

// SlowClients writes and reads like Objects, with bodies that are throttled, stall, or end in a
// disconnect. An interrupted request is retried with its token, so a partial write would show.
type SlowClients struct {
	*Objects
	slowness client.Slowness
}

// NewSlowClients returns a workload whose bucket starts with name. Only Run is slow.
func NewSlowClients(name string, config Config, slowness client.Slowness) *SlowClients {
	config.Client.AttemptTimeout += slowness.MaxTransferTime + slowness.MaxStallTime
	return &SlowClients{Objects: &Objects{base: newBase(name, config)}, slowness: slowness}
}

// Run implements Workload.
func (s *SlowClients) Run(ctx context.Context) {
	s.client.SetSlowness(&s.slowness)
	defer s.client.SetSlowness(nil)
	s.runWorkers(ctx, slowWorkerCount, func(w *worker) {
		time.Sleep(w.getRandomDuration(maxObjectDelay))
		if w.index%2 == 0 {
			s.writeObject(w, w.random.IntN(100) == 0)
		} else {
			s.readObject(w)
		}
	})
}
