package bench

import (
	"context"
	"crypto/md5"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const contendedManifestSize = 1 << 10

// contendedManifest is one key that all agents update with If-Match. Its body is a generation, which
// each update increments, a random ID, and padding.
type contendedManifest struct {
	workload *workload
	bucket   string

	mutex sync.Mutex
	// etags has the ETag of each generation that was read or acknowledged.
	etags map[uint64]string
	// minGeneration is the highest generation that an answer has shown to exist.
	minGeneration uint64
}

// measureContendedManifest counts the updates that win.
func (w *workload) measureContendedManifest(ctx context.Context, owner *customer) ([]Operation, error) {
	m := &contendedManifest{workload: w, bucket: owner.bucket, etags: map[uint64]string{}}
	if err := w.runOnClient(func(c *client) error {
		first, err := w.putObject(ctx, c, m.bucket, manifestKey, make([]byte, contendedManifestSize))
		m.etags[0] = first.etag
		return err
	}); err != nil {
		return nil, err
	}
	wins := w.measureOperation(ctx, "Manifest win", w.options.Agents, 0, func(c *client, random *rand.Rand) (time.Duration, error) {
		start := time.Now()
		generation, etag, err := m.readGeneration(ctx, c)
		if err == nil {
			err = m.writeGeneration(ctx, c, generation+1, etag, random)
		}
		return time.Since(start), err
	})
	return []Operation{wins}, w.runOnClient(func(c *client) error {
		_, _, err := m.readGeneration(ctx, c)
		return err
	})
}

func (m *contendedManifest) readGeneration(ctx context.Context, c *client) (generation uint64, etag string, err error) {
	m.mutex.Lock()
	minGeneration := m.minGeneration
	m.mutex.Unlock()
	answer, err := c.sendRequest(ctx, &request{operation: "GetManifest", method: http.MethodGet, bucket: m.bucket, key: manifestKey})
	if answer.status == http.StatusNotFound {
		m.workload.reportWrongAnswer("lost object", "%s in %s: %v", manifestKey, m.bucket, err)
	}
	if err != nil {
		return 0, "", fmt.Errorf("read %s in bucket %s: %w", manifestKey, m.bucket, err)
	}
	if etag = answer.getETag(); len(answer.body) != contendedManifestSize || etag != fmt.Sprintf("%x", md5.Sum(answer.body)) {
		m.workload.reportWrongAnswer("manifest bytes", "the %d bytes of %s do not match ETag %q", len(answer.body), manifestKey, etag)
		return minGeneration, etag, nil
	}
	if generation = binary.BigEndian.Uint64(answer.body); generation < minGeneration {
		m.workload.reportWrongAnswer("stale manifest", "%s has generation %d, expected at least %d", manifestKey, generation, minGeneration)
	}
	m.recordGeneration(generation, etag)
	return generation, etag, nil
}

func (m *contendedManifest) writeGeneration(ctx context.Context, c *client, generation uint64, oldETag string, random *rand.Rand) error {
	body := make([]byte, contendedManifestSize)
	binary.BigEndian.PutUint64(body, generation)
	binary.BigEndian.PutUint64(body[8:], random.Uint64())
	answer, err := c.sendRequest(ctx, &request{
		operation: "PutManifest", method: http.MethodPut, bucket: m.bucket, key: manifestKey,
		headers: []header{{"if-match", `"` + oldETag + `"`}}, body: body, expectsRefusal: true,
	})
	switch {
	case err == nil:
		m.recordGeneration(generation, hex.EncodeToString(answer.requestMD5[:]))
	case answer.status == http.StatusPreconditionFailed:
		// Another write has replaced oldETag, so every later read must have at least this generation.
		m.recordGeneration(generation, "")
		return errConflict
	case answer.status == http.StatusConflict:
		return errConflict
	case answer.isRefusal():
		c.requestErrors.addEvent("PutManifest:"+answer.errorCode, err.Error())
	}
	return err
}

// recordGeneration checks that generation has only one ETag. etag is empty if it is unknown.
func (m *contendedManifest) recordGeneration(generation uint64, etag string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.minGeneration = max(m.minGeneration, generation)
	if knownETag := m.etags[generation]; knownETag == "" {
		m.etags[generation] = etag
	} else if etag != "" && etag != knownETag {
		m.workload.reportWrongAnswer("second winner", "generation %d of %s has ETags %q and %q", generation, manifestKey, knownETag, etag)
	}
}
