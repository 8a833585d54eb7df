package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	// tenantOperationsPerSecond is the rate of each of the second tenant's four operations.
	tenantOperationsPerSecond = 10
	listedKeyCount            = 1000
	listedObjectSize          = 16
	rangedObjectSize          = 8 << 20
	rangeSize                 = 1 << 20
	smallPutSize              = 4 << 10

	listedPrefix   = "listed/"
	smallPutPrefix = "small/"
	rangedKey      = "ranged.img"
)

// secondTenant is a customer with a light load in its own bucket. Its latencies and errors show
// how well the service isolates it from the agents.
type secondTenant struct {
	workload *workload
	bucket   string
	payload  payloadSource
	// listed, in key order, and ranged are immutable after setUpBucket.
	listed []storedObject
	ranged storedObject
	// idleManifests has one manifest per worker, so that each has one writer at a time.
	idleManifests chan *customer

	mutex     sync.Mutex
	smallPuts []storedObject

	listingLatency, rangedGetLatency, smallPutLatency, ifMatchLatency Histogram
	requestErrors                                                     eventCounter
}

func newSecondTenant(w *workload, bucket string) *secondTenant {
	t := &secondTenant{workload: w, bucket: bucket, payload: newPayloadSource(rangedObjectSize),
		listed: make([]storedObject, listedKeyCount), idleManifests: make(chan *customer, readerCount)}
	for index := range readerCount {
		t.idleManifests <- &customer{bucket: bucket, keyPrefix: fmt.Sprintf("catalog-%d/", index)}
	}
	return t
}

// visitIndexes is workload.visitIndexes with the errors counted for the tenant.
func (t *secondTenant) visitIndexes(ctx context.Context, count int, visit func(context.Context, *client, int) error) error {
	return t.workload.visitIndexes(ctx, count, func(ctx context.Context, c *client, index int) error {
		c.requestErrors = &t.requestErrors
		return visit(ctx, c, index)
	})
}

func (t *secondTenant) putObject(ctx context.Context, c *client, key string, size int) (storedObject, error) {
	return t.workload.putObject(ctx, c, t.bucket, key, t.payload.getPart(rand.Uint64(), 0)[:size])
}

func (t *secondTenant) setUpBucket(ctx context.Context) error {
	if err := t.visitIndexes(ctx, 1, func(ctx context.Context, c *client, _ int) (err error) {
		if err = t.workload.createBucket(ctx, c, &customer{bucket: t.bucket}); err == nil {
			t.ranged, err = t.putObject(ctx, c, rangedKey, rangedObjectSize)
		}
		return err
	}); err != nil {
		return err
	}
	return t.visitIndexes(ctx, listedKeyCount, func(ctx context.Context, c *client, index int) (err error) {
		t.listed[index], err = t.putObject(ctx, c, fmt.Sprintf("%s%04d", listedPrefix, index), listedObjectSize)
		return err
	})
}

// listProbes returns one function per operation. A failure has been counted as a request error.
func (t *secondTenant) listProbes() (probes []readerStep) {
	for _, probe := range []readerStep{t.listKeys, t.readRange, t.putSmallObject, t.updateManifest} {
		probes = append(probes, func(ctx context.Context, c *client, random *rand.Rand) {
			c.requestErrors = &t.requestErrors
			probe(ctx, c, random)
		})
	}
	return probes
}

func (t *secondTenant) listKeys(ctx context.Context, c *client, _ *rand.Rand) {
	answer, err := c.sendRequest(ctx, &request{
		operation: "ListObjectsV2", method: http.MethodGet, bucket: t.bucket,
		query: url.Values{"list-type": {"2"}, "prefix": {listedPrefix}}.Encode(),
	})
	t.listingLatency.AddSample(time.Since(answer.sentAt))
	if err == nil {
		t.workload.checkExactPage(t.bucket, answer.body, t.listed, "tenant listing")
	}
}

func (t *secondTenant) readRange(ctx context.Context, c *client, random *rand.Rand) {
	offset := random.IntN(rangedObjectSize - rangeSize + 1)
	answer, err := c.sendRequest(ctx, &request{
		operation: "GetObject", method: http.MethodGet, bucket: t.bucket, key: rangedKey,
		headers: []header{{"range", fmt.Sprintf("bytes=%d-%d", offset, offset+rangeSize-1)}},
	})
	t.rangedGetLatency.AddSample(time.Since(answer.sentAt))
	if answer.status == http.StatusNotFound {
		t.workload.reportWrongAnswer("lost object", "%s in %s: %v", rangedKey, t.bucket, err)
	} else if err == nil && (!bytes.Equal(answer.body, t.ranged.content[offset:][:rangeSize]) || answer.getETag() != t.ranged.etag) {
		t.workload.reportWrongAnswer("tenant ranged bytes", "%d bytes at offset %d of %s in %s, or its ETag, differ from the upload",
			rangeSize, offset, rangedKey, t.bucket)
	}
}

func (t *secondTenant) putSmallObject(ctx context.Context, c *client, random *rand.Rand) {
	start := time.Now()
	stored, err := t.putObject(ctx, c, fmt.Sprintf("%s%016x", smallPutPrefix, random.Uint64()), smallPutSize)
	t.smallPutLatency.AddSample(time.Since(start))
	if err == nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.smallPuts = append(t.smallPuts, stored)
	}
}

func (t *secondTenant) updateManifest(ctx context.Context, c *client, _ *rand.Rand) {
	owner, start := <-t.idleManifests, time.Now()
	if t.workload.readManifest(ctx, c, owner) == nil {
		t.workload.writeManifest(ctx, c, owner, 0)
	}
	t.ifMatchLatency.AddSample(time.Since(start))
	t.idleManifests <- owner
}

// verifyBucket reads every manifest and acknowledged small PUT back after the workers have ended.
func (t *secondTenant) verifyBucket(ctx context.Context) error {
	err := t.visitIndexes(ctx, readerCount+len(t.smallPuts), func(ctx context.Context, c *client, index int) error {
		if index < readerCount {
			return t.workload.readManifest(ctx, c, <-t.idleManifests)
		}
		return t.workload.downloadObject(ctx, c, t.bucket, &t.smallPuts[index-readerCount], "tenant stored bytes")
	})
	if err != nil {
		return fmt.Errorf("verify bucket %s: %w", t.bucket, err)
	}
	return nil
}

func (t *secondTenant) buildResult() *TenantResult {
	return &TenantResult{
		Listing:       t.listingLatency.SummarizeSamples(),
		RangedGet:     t.rangedGetLatency.SummarizeSamples(),
		SmallPut:      t.smallPutLatency.SummarizeSamples(),
		IfMatch:       t.ifMatchLatency.SummarizeSamples(),
		SlowDownCount: t.requestErrors.countSlowDowns(),
		RequestErrors: t.requestErrors.listCounts(),
	}
}
