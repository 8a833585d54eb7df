package workload

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	registerWorkerCount = 8
	// operationsPerKey keeps each Porcupine search small.
	operationsPerKey = 200
	// repeatedContentCount is the number of contents that recur, so that MD5 values do.
	repeatedContentCount = 3
	maxRegisterDelay     = 20 * time.Millisecond
)

// Registers mixes unconditional and conditional puts and deletes, reads and
// listings on shared keys of an unversioned bucket. Contents repeat.
type Registers struct {
	*base
	// LossWindows has one element for each recovery that has rebuilt the bucket. It must be set before Check.
	LossWindows    []checker.LossWindow
	operationCount atomic.Int64
}

// NewRegisters returns the workload.
func NewRegisters(config Config) *Registers { return &Registers{base: newBase("registers", config)} }

// NewLossyRegisters returns the workload with another name and bucket, for a client that writes during a loss of metadata.
func NewLossyRegisters(config Config) *Registers {
	return &Registers{base: newBase("lossy-registers", config)}
}

// Setup implements Workload.
func (r *Registers) Setup() error { return r.createBucket(r.bucket) }

func getRegisterKey(operationIndex int64) string {
	return fmt.Sprintf("register-%08d", operationIndex/operationsPerKey)
}

// Run implements Workload.
func (r *Registers) Run(ctx context.Context) {
	observedETags := make([]string, registerWorkerCount)
	r.runWorkers(ctx, registerWorkerCount, func(w *worker) {
		time.Sleep(w.getRandomDuration(maxRegisterDelay))
		request := history.Request{Kind: history.PutObject, Key: getRegisterKey(r.operationCount.Add(1))}
		switch choice := w.random.IntN(10); {
		case choice < 3:
			request.Kind = history.GetObject
		case choice == 3:
			request.Kind, request.Listing = history.ListObjectsV2, &history.Listing{Prefix: request.Key, PageSize: 2}
		case choice == 4:
			request.Kind = history.DeleteObject
			if w.random.IntN(2) == 0 {
				request.IfMatch = observedETags[w.index]
			}
		case choice == 5:
			request.IfNoneMatch = true
		case choice < 9:
			request.IfMatch = observedETags[w.index]
		}
		if request.Kind == history.PutObject {
			request.Content = r.newContent(smallObjectSize)
			if w.random.IntN(2) == 0 {
				request.Content.ID = w.random.Uint64N(repeatedContentCount)
			}
		}
		if etag := w.sendRequest(request).ETag; etag != "" {
			observedETags[w.index] = etag
		}
	})
}

// Verify implements Workload.
func (r *Registers) Verify() error {
	for index := int64(0); index <= r.operationCount.Load(); index += operationsPerKey {
		r.newWorker(0).sendRequest(history.Request{Kind: history.GetObject, Key: getRegisterKey(index)})
	}
	return r.client.GetError()
}

// Check implements Workload.
func (r *Registers) Check() checker.Violations {
	return checker.CheckRecoveredRegisters(r.listOperations(), r.LossWindows)
}
