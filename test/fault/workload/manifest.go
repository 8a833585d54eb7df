package workload

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

// ManifestKey is the key that all writers of a Manifest update.
const ManifestKey = "manifest"

const (
	maxManifestDelay    = 200 * time.Millisecond
	probeInterval       = 10 * time.Millisecond
	maxConcurrentProbes = 500
)

// Manifest has many writers read one key and replace it with If-Match.
type Manifest struct {
	*base
	writerCount int
	end         time.Duration
}

// NewManifest returns a workload with writerCount concurrent writers.
func NewManifest(config Config, writerCount int) *Manifest {
	return &Manifest{base: newBase("manifest", config), writerCount: writerCount}
}

// Run implements Workload. Writers first compete to create the key.
func (m *Manifest) Run(ctx context.Context) {
	hasStarted := make([]bool, m.writerCount)
	var group sync.WaitGroup
	group.Go(func() {
		m.runWorkers(ctx, m.writerCount, func(w *worker) {
			if !hasStarted[w.index] {
				hasStarted[w.index] = true
				w.sendRequest(history.Request{Kind: history.PutObject, Key: ManifestKey, IfNoneMatch: true, Content: m.newContent(smallObjectSize)})
			}
			time.Sleep(w.getRandomDuration(maxManifestDelay))
			if read := w.sendRequest(history.Request{Kind: history.GetObject, Key: ManifestKey}); read.IsSuccess() {
				w.sendRequest(history.Request{Kind: history.PutObject, Key: ManifestKey, IfMatch: read.ETag, Content: m.newContent(smallObjectSize)})
			}
		})
	})
	m.runProbes(ctx)
	group.Wait()
}

// runProbes starts reads on every endpoint at a fixed rate. Writers block on a
// partitioned gateway, so only these reads start there after a newer write elsewhere.
func (m *Manifest) runProbes(ctx context.Context) {
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbes)
	for index := 0; ctx.Err() == nil; index++ {
		if m.client.GetWriteCount() > 0 {
			probes.TryGo(func() error {
				m.newWorker(index).sendRequest(history.Request{Kind: history.GetObject, Key: ManifestKey})
				return nil
			})
		}
		time.Sleep(probeInterval)
	}
	m.end = m.client.GetHistory().GetTime()
	_ = probes.Wait() // probes return no error
}

// FindLongestWriteGap returns the longest interval of Run without an acknowledged update, and its start.
func (m *Manifest) FindLongestWriteGap() (time.Duration, time.Time) {
	gap, start := checker.FindLongestWriteGap(m.listOperations(), m.end)
	return gap, m.client.GetHistory().GetWallTime(start)
}

// Check implements Workload.
func (m *Manifest) Check() checker.Violations {
	return append(m.base.Check(), checker.CheckManifest(m.listOperations())...)
}
