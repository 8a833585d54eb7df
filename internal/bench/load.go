package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

// Load selects what a run measures.
type Load string

// Each load but LoadBackup times one operation after another, in one new bucket.
const (
	LoadBackup      Load = "backup"
	LoadObjects     Load = "objects"
	LoadManifest    Load = "manifest"
	LoadDeadEntries Load = "dead-entries"
	LoadComplete    Load = "complete"
	LoadRetention   Load = "retention"
)

var operationLoads = map[Load]func(*workload, context.Context, *customer) ([]Operation, error){
	LoadObjects:     (*workload).measureObjects,
	LoadManifest:    (*workload).measureContendedManifest,
	LoadDeadEntries: (*workload).measureDeadEntryListing,
	LoadComplete:    (*workload).measureCompletion,
	LoadRetention:   (*workload).measureLockExtensions,
}

// errConflict is the outcome of a conditional write that lost. It is neither counted nor followed by failureDelay.
var errConflict = errors.New("a concurrent conditional write won")

// timedStep runs one operation and returns its latency.
type timedStep func(*client, *rand.Rand) (time.Duration, error)

func (w *workload) runOperationLoad(ctx context.Context, display *display) (*Result, error) {
	owner := w.customers[0]
	display.showMessage("Running load %s in the new bucket %s", w.options.Load, owner.bucket)
	if err := w.runOnClient(func(c *client) error { return w.createBucket(ctx, c, owner) }); err != nil {
		return nil, err
	}
	operations, err := operationLoads[w.options.Load](w, ctx, owner)
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	result := w.statistics.buildResult(&w.options, nil, nil)
	result.Operations = operations
	return result, nil
}

func (w *workload) runOnClient(run func(*client) error) error {
	c := w.newClient()
	defer c.closeConnection()
	return run(c)
}

// measureOperation repeats step on workerCount clients for Options.Duration, and at least once on each.
// An operation transfers byteCount bytes of content.
func (w *workload) measureOperation(ctx context.Context, name string, workerCount int, byteCount ByteSize, step timedStep) Operation {
	var workers sync.WaitGroup
	var latencies Histogram
	start := time.Now()
	for index := range workerCount {
		workers.Go(func() {
			c, random := w.newClient(), rand.New(rand.NewPCG(w.options.Seed, uint64(index)))
			defer c.closeConnection()
			for isDue := true; isDue; isDue = time.Since(start) < w.options.Duration && ctx.Err() == nil {
				if latency, err := step(c, random); err == nil {
					latencies.AddSample(latency)
				} else if !errors.Is(err, errConflict) {
					sleepFor(ctx, failureDelay)
				}
			}
		})
	}
	workers.Wait()
	latency := latencies.SummarizeSamples()
	rate := float64(latency.Count) / time.Since(start).Seconds()
	return Operation{Name: name, PerSecond: rate, BytesPerSecond: rate * float64(byteCount), Latency: latency}
}

// measureObjects stores new objects, and then reads them with a Zipf distribution.
func (w *workload) measureObjects(ctx context.Context, owner *customer) ([]Operation, error) {
	const directoryCount, zipfExponent = 256, 1.1
	var mutex sync.Mutex
	var objects []storedObject
	puts := w.measureOperation(ctx, "PUT", w.options.Agents, w.options.PartSize, func(c *client, random *rand.Rand) (time.Duration, error) {
		key, start := fmt.Sprintf("%03d/%016x", random.IntN(directoryCount), random.Uint64()), time.Now()
		stored, err := w.putObject(ctx, c, owner.bucket, key, w.payload.getPart(random.Uint64(), 0))
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			objects = append(objects, stored)
		}
		return time.Since(start), err
	})
	if len(objects) == 0 {
		return []Operation{puts}, nil
	}
	gets := w.measureOperation(ctx, "GET", w.options.Agents, w.options.PartSize, func(c *client, random *rand.Rand) (time.Duration, error) {
		index, start := rand.NewZipf(random, zipfExponent, 1, uint64(len(objects)-1)).Uint64(), time.Now()
		err := w.downloadObject(ctx, c, owner.bucket, &objects[index], "downloaded bytes")
		return time.Since(start), err
	})
	return []Operation{puts, gets}, nil
}
