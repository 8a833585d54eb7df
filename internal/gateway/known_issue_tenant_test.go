package gateway

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (c *fakeCluster) exceedQuota() {
	c.changeConfig(func(config *pb.BucketConfig) {
		config.Quota = &pb.Quota{MaxBytes: 1, IsExceeded: true, HasAllowance: true}
	})
}

// The complete body shows that a refused write is otherwise recorded as garbage.
func TestKnownIssueInterruptedUploadAtTheQuotaKeepsItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, g := newFakeCluster(t)
		c.exceedQuota()
		data := generateBytes(2*object.ChunkSize + 1)
		_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: makeBody(data)})
		require.ErrorIs(t, err, object.QuotaExceeded)
		garbageCount := c.store.CountRecords(keys.ColumnGarbage)
		clear(c.chunks)

		interrupted := Body{Reader: bytes.NewReader(data[:len(data)-1]), Size: int64(len(data))}
		_, err = g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: interrupted})
		require.Error(t, err)
		synctest.Wait()
		knownissue.RequireSymptom(t, len(c.chunks) > 0 && garbageCount > 0 && c.store.CountRecords(keys.ColumnGarbage) == garbageCount,
			"an interrupted upload into a bucket at its quota stores chunks that are neither counted nor garbage")
	})
}

// delayedReader calls beforeRead before its first read.
type delayedReader struct {
	io.Reader
	beforeRead func()
	once       sync.Once
}

func (r *delayedReader) Read(content []byte) (int, error) {
	r.once.Do(r.beforeRead)
	return r.Reader.Read(content)
}

func TestKnownIssueSlowPutMissesTheMinimumRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, g := newFakeCluster(t)
		minimum := &pb.RetentionPeriod{Days: 30}
		c.changeConfig(func(config *pb.BucketConfig) { config.IsLockEnabled, config.MinRetention = true, minimum })
		putLockedObject := func(transferDuration time.Duration) error {
			body := makeBody(generateBytes(1 << 20))
			body.Reader = &delayedReader{Reader: body.Reader, beforeRead: func() {
				time.Sleep(transferDuration)
				c.uptime.Add(transferDuration.Microseconds())
			}}
			retention := &pb.Retention{Mode: pb.RetentionMode_RETENTION_MODE_COMPLIANCE, RetainUntilUs: object.AddPeriod(c.GetTime().WallUs, minimum)}
			_, err := g.PutObject(t.Context(), &PutObjectRequest{
				Caller: Caller{ArrivedAt: time.Now()}, ObjectName: testName, Attributes: &pb.ObjectAttributes{Retention: retention}, Body: body,
			})
			return err
		}
		require.NoError(t, putLockedObject(14*time.Minute))
		knownissue.RequireSymptom(t, errors.Is(putLockedObject(16*time.Minute), object.AccessDenied),
			"a PUT of over 15 minutes with exactly the minimum retention is refused")
	})
}

// restic writes a lock file of about 200 bytes without a precondition before it reads a repository, and retries that write.
func TestKnownIssueQuotaRefusesTheLockFileOfARestore(t *testing.T) {
	c, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, []byte("backup"))
	c.exceedQuota()
	requireContent(t, g, nil, []byte("backup"))
	lockName := ObjectName{Bucket: testBucket, Key: "restic/locks/0123456789abcdef"}
	_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: lockName, Body: makeBody(generateBytes(200))})
	knownissue.RequireSymptom(t, errors.Is(err, object.QuotaExceeded), "restic cannot restore from a bucket at its quota, which refuses its lock file")
}
