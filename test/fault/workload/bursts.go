package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/rangestore/rangestore/test/fault/checker"
	"github.com/rangestore/rangestore/test/fault/client"
	"github.com/rangestore/rangestore/test/fault/history"
)

const (
	burstObjectSize = 4 << 10
	minBurstTimeout = 20 * time.Millisecond
	maxBurstTimeout = 2 * time.Second
	// burstKeyPrefix starts the keys of the writes that are not retried.
	burstKeyPrefix = "burst-"
)

// Bursts is a tenant that sends many writes at once and retries none. Each must take effect wholly
// or not at all, and each acknowledged one must be kept.
type Bursts struct{ *base }

// ResponseCounts counts attempts by S3 error code, "OK" or "no response".
type ResponseCounts map[string]int

// NewBursts returns the workload.
func NewBursts(config Config) *Bursts { return &Bursts{newBase("bursts", config)} }

// Run sends a few writes with retries, which show that the bucket is served again after a burst.
func (b *Bursts) Run(ctx context.Context) {
	b.runWorkers(ctx, 1, func(w *worker) {
		content := b.newContent(smallObjectSize)
		w.sendRequest(history.Request{Kind: history.PutObject, Key: fmt.Sprintf("steady-%d", content.ID), Content: content})
		time.Sleep(pollInterval)
	})
}

// SendOverload lets clientCount clients write for duration. Each abandons a write after a short random timeout.
func (b *Bursts) SendOverload(ctx context.Context, clientCount int, duration time.Duration) ResponseCounts {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var counter responseCounter
	b.runWorkers(ctx, clientCount, func(w *worker) {
		attemptContext, cancel := context.WithTimeout(ctx, minBurstTimeout+w.getRandomDuration(maxBurstTimeout-minBurstTimeout))
		defer cancel()
		content := b.newContent(burstObjectSize)
		counter.addResponse(b.client.SendOnce(attemptContext, w.index, history.Request{Kind: history.PutObject, Bucket: b.bucket,
			Key: fmt.Sprintf("%s%d", burstKeyPrefix, content.ID), Content: content}, content.Generate()))
	})
	return counter.counts
}

// SendSlowUploads sends clientCount slow writes of 8 MiB at once to one endpoint.
func (b *Bursts) SendSlowUploads(ctx context.Context, endpointIndex, clientCount int, slowness client.Slowness) ResponseCounts {
	b.client.SetSlowness(&slowness)
	defer b.client.SetSlowness(nil)
	var counter responseCounter
	var group sync.WaitGroup
	content := b.newContent(maxChunkSize)
	body := content.Generate()
	for index := range clientCount {
		group.Go(func() {
			counter.addResponse(b.client.SendOnce(ctx, endpointIndex, history.Request{Kind: history.PutObject, Bucket: b.bucket,
				Key: fmt.Sprintf("%s%d-%d", burstKeyPrefix, content.ID, index), Content: content}, body))
		})
	}
	group.Wait()
	return counter.counts
}

// Verify also reads the listed versions that were not acknowledged, which lets the checkers attribute them to their writes.
func (b *Bursts) Verify() error {
	entries, err := b.listAllEntries(history.ListVersions)
	if err != nil {
		return err
	}
	reads := make([]history.Request, len(entries))
	for index, entry := range entries {
		reads[index] = history.Request{Kind: history.GetObject, Bucket: b.bucket, Key: entry.Key, VersionID: entry.VersionID}
	}
	b.sendReads(reads)
	return b.takeInventory()
}

// Check permits a missing response only for the writes that are not retried.
func (b *Bursts) Check() checker.Violations {
	operations := b.listOperations()
	answered := slices.DeleteFunc(slices.Clone(operations), func(operation *history.Operation) bool {
		return operation.Request.Kind == history.PutObject && strings.HasPrefix(operation.Request.Key, burstKeyPrefix) &&
			!operation.Response.IsDefinitive()
	})
	return append(checker.CheckResponses(answered), checker.CheckVersions(operations)...)
}

type responseCounter struct {
	mutex  sync.Mutex
	counts ResponseCounts
}

func (c *responseCounter) addResponse(operation *history.Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = ResponseCounts{}
	}
	if operation.Response.IsSuccess() {
		c.counts["OK"]++
	} else {
		c.counts[cmp.Or(operation.Response.Code, "no response")]++
	}
}
