package bench

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const downloadKey = "download.img"

// storedObject is an acknowledged PutObject. Its content is a window into a payloadSource.
type storedObject struct {
	key, etag string
	content   []byte
}

// putObject stores content under key, and checks the ETag.
func (w *workload) putObject(ctx context.Context, c *client, bucket, key string, content []byte) (storedObject, error) {
	answer, err := c.sendRequest(ctx, &request{operation: "PutObject", method: http.MethodPut, bucket: bucket, key: key, body: content})
	if err != nil {
		return storedObject{}, fmt.Errorf("store %s in bucket %s: %w", key, bucket, err)
	}
	stored := storedObject{key: key, etag: hex.EncodeToString(answer.requestMD5[:]), content: content}
	if answer.getETag() != stored.etag {
		w.reportWrongAnswer("object ETag", "%s in %s has ETag %q, expected %q", key, bucket, answer.getETag(), stored.etag)
	}
	return stored, nil
}

// expectedObject describes the correct answer to a GET.
type expectedObject struct {
	key, etag    string
	size         int64
	matchesRange func(offset int64, data []byte) bool
}

func (s *storedObject) matchesRange(offset int64, data []byte) bool {
	return bytes.HasPrefix(s.content[min(offset, int64(len(s.content))):], data)
}

func (w *workload) downloadObject(ctx context.Context, c *client, bucket string, stored *storedObject, wrongKind string) error {
	return w.checkDownload(ctx, c, bucket, expectedObject{stored.key, stored.etag, int64(len(stored.content)), stored.matchesRange}, wrongKind)
}

// checkDownload compares each slice of the body with expected as it arrives, and reports a difference as wrongKind.
func (w *workload) checkDownload(ctx context.Context, c *client, bucket string, expected expectedObject, wrongKind string) error {
	isCorrupt := false
	answer, err := c.sendRequest(ctx, &request{
		operation: "DownloadObject", method: http.MethodGet, bucket: bucket, key: expected.key,
		consumeBody: func(offset int64, data []byte) {
			isCorrupt = isCorrupt || !expected.matchesRange(offset, data)
		},
	})
	if answer.status == http.StatusNotFound {
		w.reportWrongAnswer("lost object", "%s in %s: %v", expected.key, bucket, err)
	}
	if isCorrupt || err == nil && (answer.streamedSize != expected.size || answer.getETag() != expected.etag) {
		w.reportWrongAnswer(wrongKind, "the bytes, size or ETag of %s in %s differ from the upload", expected.key, bucket)
	}
	return err
}

func (w *workload) storeDownloadObject(ctx context.Context, c *client, owner *customer) (err error) {
	owner.download, err = w.putObject(ctx, c, owner.bucket, owner.keyPrefix+downloadKey, w.downloadPayload.getPart(rand.Uint64(), 0))
	return err
}

// runDownloadAgent restores its customer's object repeatedly. The download in progress at the deadline is finished.
func (w *workload) runDownloadAgent(ctx context.Context, c *client, agentIndex int) {
	owner, meter := w.customers[agentIndex%len(w.customers)], &w.statistics.downloadMeters[agentIndex]
	c.link.rate = w.options.DownloadRate
	for start := time.Now(); start.Before(w.deadline) && ctx.Err() == nil; start = time.Now() {
		err := w.downloadObject(ctx, c, owner.bucket, &owner.download, "downloaded bytes")
		meter.recordTransfer(start, time.Now(), err == nil)
		if err == nil {
			w.statistics.downloadLatency.AddSample(time.Since(start))
		} else {
			sleepFor(ctx, failureDelay)
		}
	}
}
