package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"
)

const (
	liveKeyCount     = 2 * listedKeyCount
	keysPerDirectory = 20
	// deadEntryCount has three equal shares: noncurrent versions of live keys, deleted keys between live
	// keys, and deleted keys in directories of their own. A deleted key is a version and a delete marker.
	deadEntryCount        = 18_000
	deadEntriesPerShare   = deadEntryCount / 3
	noncurrentCountPerKey = deadEntriesPerShare / liveKeyCount
)

// measureDeadEntryListing times pages of listedKeyCount live keys, one request at a time.
func (w *workload) measureDeadEntryListing(ctx context.Context, owner *customer) ([]Operation, error) {
	live, err := w.storeDeadEntries(ctx, owner.bucket)
	if err != nil {
		return nil, err
	}
	return []Operation{w.measurePages(ctx, owner.bucket, live)}, nil
}

func (w *workload) measurePages(ctx context.Context, bucket string, live []storedObject) Operation {
	firstIndex := 0
	return w.measureOperation(ctx, "Listing page", 1, 0, func(c *client, _ *rand.Rand) (time.Duration, error) {
		query := url.Values{"list-type": {"2"}}
		if firstIndex > 0 {
			query.Set("start-after", live[firstIndex-1].key)
		}
		answer, err := c.sendRequest(ctx, &request{operation: "ListObjectsV2", method: http.MethodGet, bucket: bucket, query: query.Encode()})
		latency := time.Since(answer.sentAt)
		if err == nil {
			w.checkExactPage(bucket, answer.body, live[firstIndex:][:listedKeyCount], "live key listing")
			firstIndex = (firstIndex + listedKeyCount) % len(live)
		}
		return latency, err
	})
}

// storeDeadEntries returns the live keys in key order.
func (w *workload) storeDeadEntries(ctx context.Context, bucket string) ([]storedObject, error) {
	const deletedKeyCount, directoryCount = deadEntriesPerShare, liveKeyCount / keysPerDirectory
	live := make([]storedObject, liveKeyCount)
	putVersion := func(ctx context.Context, c *client, key string) (storedObject, error) {
		return w.putObject(ctx, c, bucket, key, fmt.Appendf(nil, "%016x", rand.Uint64()))
	}
	if err := w.visitIndexes(ctx, liveKeyCount, func(ctx context.Context, c *client, index int) (err error) {
		key := fmt.Sprintf("%03d/%02d", index/keysPerDirectory, index%keysPerDirectory)
		for versionIndex := 0; versionIndex <= noncurrentCountPerKey && err == nil; versionIndex++ {
			live[index], err = putVersion(ctx, c, key)
		}
		return err
	}); err != nil {
		return nil, err
	}
	return live, w.visitIndexes(ctx, deletedKeyCount, func(ctx context.Context, c *client, index int) error {
		key := fmt.Sprintf("%s-deleted-%d", live[index*liveKeyCount/deletedKeyCount].key, index)
		if index%2 == 1 {
			key = fmt.Sprintf("%03d-deleted/%d", index*directoryCount/deletedKeyCount, index)
		}
		if _, err := putVersion(ctx, c, key); err != nil {
			return err
		}
		if _, err := c.sendRequest(ctx, &request{operation: "DeleteObject", method: http.MethodDelete, bucket: bucket, key: key}); err != nil {
			return fmt.Errorf("delete %s in bucket %s: %w", key, bucket, err)
		}
		return nil
	})
}
