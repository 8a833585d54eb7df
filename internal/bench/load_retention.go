package bench

import (
	"context"
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"
)

// lockedVersion is an acknowledged version, with the last retention that was acknowledged for it.
type lockedVersion struct {
	key, query  string
	retainUntil time.Time
}

func formatRetainUntil(date time.Time) string { return date.UTC().Format(time.RFC3339) }

// versionQueue hands each version to one worker at a time, in turn.
type versionQueue struct {
	mutex    sync.Mutex
	versions []*lockedVersion
}

func (q *versionQueue) addVersion(version *lockedVersion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.versions = append(q.versions, version)
}

func (q *versionQueue) takeVersion() (version *lockedVersion) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	version, q.versions = q.versions[0], q.versions[1:]
	return version
}

// measureLockExtensions stores locked blocks and extends their retention by a second, as a block-based backup product does
// for each block that a new backup reuses. It then reads the retention of a sample.
func (w *workload) measureLockExtensions(ctx context.Context, owner *customer) ([]Operation, error) {
	const maxCheckedCount = 1000
	var queue versionQueue
	puts := w.measureOperation(ctx, "Locked PUT", w.options.Agents, w.options.PartSize, func(c *client, random *rand.Rand) (time.Duration, error) {
		version := &lockedVersion{key: fmt.Sprintf("blocks/%016x", random.Uint64()), retainUntil: time.Now().Add(w.options.Retention).Truncate(time.Second)}
		answer, err := c.sendRequest(ctx, &request{
			operation: "PutObject", method: http.MethodPut, bucket: owner.bucket, key: version.key, body: w.payload.getPart(random.Uint64(), 0),
			headers: []header{{"x-amz-object-lock-mode", "COMPLIANCE"}, {"x-amz-object-lock-retain-until-date", formatRetainUntil(version.retainUntil)}},
		})
		if err == nil {
			version.query = "retention=&versionId=" + url.QueryEscape(answer.header.Get("X-Amz-Version-Id"))
			queue.addVersion(version)
		}
		return time.Since(answer.sentAt), err
	})
	if len(queue.versions) == 0 {
		return []Operation{puts}, nil
	}
	extensions := w.measureOperation(ctx, "Lock extension", min(w.options.Agents, len(queue.versions)), 0, func(c *client, _ *rand.Rand) (time.Duration, error) {
		version := queue.takeVersion()
		defer queue.addVersion(version)
		extended := version.retainUntil.Add(time.Second)
		answer, err := c.sendRequest(ctx, &request{
			operation: "PutObjectRetention", method: http.MethodPut, bucket: owner.bucket, key: version.key, query: version.query,
			body: fmt.Appendf(nil, "<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", formatRetainUntil(extended)),
		})
		if err == nil {
			version.retainUntil = extended
		}
		return time.Since(answer.sentAt), err
	})
	checked := queue.versions[max(0, len(queue.versions)-maxCheckedCount):]
	return []Operation{puts, extensions}, w.visitIndexes(ctx, len(checked), func(ctx context.Context, c *client, index int) error {
		return w.checkRetention(ctx, c, owner.bucket, checked[index])
	})
}

// checkRetention allows a later date, which a failed extension may have stored.
func (w *workload) checkRetention(ctx context.Context, c *client, bucket string, version *lockedVersion) error {
	answer, err := c.sendRequest(ctx, &request{
		operation: "GetObjectRetention", method: http.MethodGet, bucket: bucket, key: version.key, query: version.query,
	})
	if err != nil {
		return fmt.Errorf("read the retention of %s in bucket %s: %w", version.key, bucket, err)
	}
	var retention struct {
		Mode            string
		RetainUntilDate time.Time
	}
	if xml.Unmarshal(answer.body, &retention) != nil || retention.Mode != "COMPLIANCE" || retention.RetainUntilDate.Before(version.retainUntil) {
		w.reportWrongAnswer("retention", "%s has %.200q, expected COMPLIANCE until %v", version.key, answer.body, version.retainUntil)
	}
	return nil
}
