package bench

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	manifestKey = "manifest.json"
	// staleWriteInterval is the number of manifest updates between two writes with an outdated ETag.
	staleWriteInterval = 16
)

// customer is one bucket with its agents, in key order, and its manifest.
type customer struct {
	bucket string
	// keyPrefix is empty unless the bucket is shared.
	keyPrefix string
	agents    []*agent
	// manifest belongs to the catalog worker.
	manifest manifestState
	// download is stored before the window if there are download agents.
	download storedObject

	mutex sync.Mutex
	// backlog holds the commit times of the images that the manifest does not count yet.
	backlog    []time.Time
	hasBacklog chan struct{}
}

type manifestState struct {
	// body is the latest content known to be stored; empty before the first write.
	body, etag string
	// unknownBodies were sent against etag without a definite answer, so one may still take effect.
	unknownBodies          []string
	generation, imageCount int
}

func (c *customer) enqueueImage() {
	c.mutex.Lock()
	c.backlog = append(c.backlog, time.Now())
	c.mutex.Unlock()
	wakeup.NotifyWaiter(c.hasBacklog)
}

func (c *customer) takeBacklog() (commitTimes []time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	commitTimes, c.backlog = c.backlog, nil
	return commitTimes
}

// runCatalog adds all images that have committed since its last update to the manifest, in one write.
func (w *workload) runCatalog(ctx context.Context, c *client, owner *customer, agentsDone <-chan struct{}) {
	var commitTimes []time.Time
	for isFinal := false; !isFinal; {
		var retry <-chan time.Time
		if len(commitTimes) > 0 {
			retry = time.After(failureDelay)
		}
		select {
		case <-owner.hasBacklog:
		case <-retry:
		case <-agentsDone:
			isFinal = true
		}
		if commitTimes = append(commitTimes, owner.takeBacklog()...); len(commitTimes) == 0 {
			continue
		}
		previousETag := owner.manifest.etag
		if w.readManifest(ctx, c, owner) != nil || !w.writeManifest(ctx, c, owner, len(commitTimes)) {
			continue
		}
		for _, commitTime := range commitTimes {
			w.statistics.catalogLag.AddSample(time.Since(commitTime))
		}
		commitTimes = nil
		if w.statistics.manifestUpdateCount.Add(1)%staleWriteInterval == 0 && previousETag != "" {
			w.writeStaleManifest(ctx, c, owner, previousETag)
		}
	}
}

// readManifest checks the stored manifest, and adopts it.
func (w *workload) readManifest(ctx context.Context, c *client, owner *customer) error {
	manifest := &owner.manifest
	answer, err := c.sendRequest(ctx, &request{
		operation: "GetManifest", method: http.MethodGet, bucket: owner.bucket, key: owner.keyPrefix + manifestKey, expectsRefusal: manifest.body == "",
	})
	if answer.errorCode == "NoSuchKey" {
		answer = response{}
	} else if err != nil {
		return err
	}
	body := string(answer.body)
	if body == manifest.body && answer.getETag() == manifest.etag {
		return nil
	}
	if !slices.Contains(manifest.unknownBodies, body) {
		w.reportWrongAnswer("stale manifest", "manifest of %s is %q with ETag %q, expected %q with ETag %q",
			owner.bucket, body, answer.getETag(), manifest.body, manifest.etag)
	}
	manifest.body, manifest.etag, manifest.unknownBodies = body, answer.getETag(), nil
	return nil
}

func (w *workload) writeManifest(ctx context.Context, c *client, owner *customer, addedImageCount int) bool {
	manifest := &owner.manifest
	manifest.generation++
	body := fmt.Sprintf(`{"generation":%d,"image_count":%d}`, manifest.generation, manifest.imageCount+addedImageCount)
	condition := []header{{"if-none-match", "*"}}
	if manifest.body != "" {
		condition = []header{{"if-match", `"` + manifest.etag + `"`}}
	}
	answer, err := c.sendRequest(ctx, &request{
		operation: "PutManifest", method: http.MethodPut, bucket: owner.bucket, key: owner.keyPrefix + manifestKey, headers: condition, body: []byte(body),
	})
	switch {
	case err == nil:
		manifest.body, manifest.etag, manifest.unknownBodies = body, answer.getETag(), nil
		manifest.imageCount += addedImageCount
	case answer.wasRetried || !answer.isRefusal():
		manifest.unknownBodies = append(manifest.unknownBodies, body)
	case answer.status == http.StatusPreconditionFailed && len(manifest.unknownBodies) == 0:
		w.reportWrongAnswer("refused manifest", "the only writer of %s lost against the current ETag %q", owner.bucket, manifest.etag)
	}
	return err == nil
}

// writeStaleManifest acts as a second catalog that has missed an update.
func (w *workload) writeStaleManifest(ctx context.Context, c *client, owner *customer, staleETag string) {
	_, err := c.sendRequest(ctx, &request{
		operation: "PutStaleManifest", method: http.MethodPut, bucket: owner.bucket, key: owner.keyPrefix + manifestKey,
		headers: []header{{"if-match", `"` + staleETag + `"`}}, body: []byte(`{"generation":0}`), expectsRefusal: true,
	})
	if err == nil {
		w.reportWrongAnswer("second winner", "two writes to the manifest of %s won against ETag %q", owner.bucket, staleETag)
	}
}
