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
	maxRestoreSize = 64 << 10
	// deletePercent of the restores first try to delete their version.
	deletePercent = 5
	// clockTolerance is how far ahead of this machine the server's clock may be.
	clockTolerance = time.Minute
)

// restoreRandomRange reads a range of a committed image by version ID, and checks its bytes and lock.
func (w *workload) restoreRandomRange(ctx context.Context, c *client, random *rand.Rand) {
	var host *agent
	var committed []*image
	for first, step := random.IntN(len(w.agents)), 0; len(committed) == 0; step++ {
		if step == len(w.agents) {
			return
		}
		host = w.agents[(first+step)%len(w.agents)]
		_, committed = host.getImages()
	}
	stored := committed[random.IntN(len(committed))]
	bucket, query := host.customer.bucket, "versionId="+url.QueryEscape(stored.versionID)
	if random.IntN(100) < deletePercent && time.Until(stored.retainUntil) > clockTolerance {
		answer, err := c.sendRequest(ctx, &request{
			operation: "DeleteLockedVersion", method: http.MethodDelete, bucket: bucket, key: stored.key, query: query, expectsRefusal: true,
		})
		if err == nil {
			w.reportWrongAnswer("deleted locked version", "version %s of %s was deleted before %v", stored.versionID, stored.key, stored.retainUntil)
		} else if answer.isRefusal() {
			w.statistics.refusedDeleteCount.Add(1)
		}
	}

	offset := random.Int64N(stored.size)
	length := min(1+random.Int64N(maxRestoreSize), stored.size-offset)
	start := time.Now()
	answer, err := c.sendRequest(ctx, &request{
		operation: "GetObject", method: http.MethodGet, bucket: bucket, key: stored.key, query: query,
		headers: []header{{"range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)}},
	})
	if err != nil {
		if answer.status == http.StatusNotFound {
			w.reportWrongAnswer("lost image", "version %s of %s: %v", stored.versionID, stored.key, err)
		}
		return
	}
	w.statistics.restoreLatency.AddSample(time.Since(start))
	if int64(len(answer.body)) != length || !w.payload.matchesRange(stored.contentSeed, offset, answer.body) || answer.getETag() != stored.etag {
		w.reportWrongAnswer("restored bytes", "%d bytes at offset %d of %s, or its ETag, differ from the upload", length, offset, stored.key)
	}
	mode, date := answer.header.Get("X-Amz-Object-Lock-Mode"), answer.header.Get("X-Amz-Object-Lock-Retain-Until-Date")
	if retainUntil, err := time.Parse(time.RFC3339, date); err != nil || mode != "COMPLIANCE" || !retainUntil.Equal(stored.retainUntil) {
		w.reportWrongAnswer("retention", "%s has mode %q until %q, expected COMPLIANCE until %v", stored.key, mode, date, stored.retainUntil)
	}
}
