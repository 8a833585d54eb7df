package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const testWriteDuration = 10 * time.Millisecond

// newLimitedGateway returns a gateway with admission control, and the count of its calls of WriteChunks.
func newLimitedGateway(t *testing.T) (*fakeCluster, *Gateway, *atomic.Int32) {
	cluster, g := newFakeCluster(t)
	g.calls.Limiter = admission.NewLimiter(1, nil)
	g.uploads = g.newUploadWriter([]string{t.TempDir()}, 0)
	batchCount := new(atomic.Int32)
	cluster.beforeWrite = func(int) {
		batchCount.Add(1)
		time.Sleep(testWriteDuration)
	}
	return cluster, g, batchCount
}

func putBulkObject(ctx context.Context, g *Gateway, index int, body Body) error {
	_, err := g.PutObject(admission.WithRequest(ctx, admission.Owner{}, admission.ClassBulk), &PutObjectRequest{ObjectName: makeName(index), Body: body})
	return err
}

func TestConcurrentWritesShareBatchesButNotTheirErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 300
		cluster, g, batchCount := newLimitedGateway(t)
		getContent := func(index int) []byte {
			if index%50 == 0 {
				return generateBytes(object.SmallChunkLimit - 1 + index/50*1000)
			}
			return generateBytes(1 + 31*index)
		}
		var writes sync.WaitGroup
		for index := range writeCount {
			writes.Go(func() {
				body, expectedMD5 := makeBody(getContent(index)), md5.Sum(getContent(index))
				if body.ExpectedMD5 = expectedMD5[:]; index%7 == 0 {
					expectedMD5[0]++
					assert.ErrorIs(t, putBulkObject(t.Context(), g, index, body), object.BadDigest)
				} else {
					assert.NoError(t, putBulkObject(t.Context(), g, index, body))
				}
			})
		}
		writes.Wait()
		require.Less(t, batchCount.Load(), int32(writeCount/2))
		require.Equal(t, writeCount-writeCount/7-1, countVersions(t, g))
		cluster.sweepChunks()
		for index := range writeCount {
			if index%7 != 0 {
				actual, _ := readObject(t, g, makeName(index))
				require.True(t, bytes.Equal(getContent(index), actual), "object %d has wrong content", index)
			}
		}
	})
}

func TestSingleWriteWaitsForNoBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g, _ := newLimitedGateway(t)
		start := time.Now()
		require.NoError(t, putBulkObject(t.Context(), g, 0, makeBody(generateBytes(100))))
		require.Equal(t, testWriteDuration, time.Since(start))
	})
}

// The canceled writes include leaders, other members of running batches, and calls that wait for admission.
func TestCanceledWritesAreNotCommittedAndFailNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 400
		_, g, _ := newLimitedGateway(t)
		canceled, cancel := context.WithTimeout(t.Context(), testWriteDuration/2)
		defer cancel()
		var writes sync.WaitGroup
		for index := range writeCount {
			writes.Go(func() {
				if body := makeBody(generateBytes(100)); index%2 == 0 {
					assert.ErrorIs(t, putBulkObject(canceled, g, index, body), object.ServiceUnavailable)
				} else {
					assert.NoError(t, putBulkObject(t.Context(), g, index, body))
				}
			})
		}
		writes.Wait()
		require.Equal(t, writeCount/2, countVersions(t, g))
	})
}

func TestStalledBatchesDelayALaterWriteOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g, _ := newLimitedGateway(t)
		const lastSize = 50_001
		cluster.beforeWrite = func(size int) {
			if size != chunkcodec.GetEncryptedSize(lastSize) {
				time.Sleep(time.Second)
			}
		}
		var writes sync.WaitGroup
		for index := range 40 {
			writes.Go(func() { assert.NoError(t, putBulkObject(t.Context(), g, index, makeBody(generateBytes(100)))) })
		}
		time.Sleep(testWriteDuration)
		start := time.Now()
		require.NoError(t, putBulkObject(t.Context(), g, 40, makeBody(generateBytes(lastSize))))
		require.Equal(t, upload.MaxBatchDelay, time.Since(start))
		writes.Wait()
	})
}

func TestPanicOfALeaderFailsOnlyItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 200
		cluster, g, _ := newLimitedGateway(t)
		var hasPanicked atomic.Bool
		cluster.beforeWrite = func(size int) {
			if time.Sleep(testWriteDuration); size > chunkcodec.GetEncryptedSize(100) && hasPanicked.CompareAndSwap(false, true) {
				panic("test")
			}
		}
		var writes sync.WaitGroup
		var successCount, failureCount atomic.Int32
		for index := range writeCount {
			writes.Go(func() {
				defer func() { _ = recover() }()
				if err := putBulkObject(t.Context(), g, index, makeBody(generateBytes(100))); err == nil {
					successCount.Add(1)
				} else if assert.ErrorIs(t, err, object.InternalError) {
					failureCount.Add(1)
				}
			})
		}
		writes.Wait()
		require.Positive(t, failureCount.Load())
		require.EqualValues(t, writeCount-1, successCount.Load()+failureCount.Load())
		require.EqualValues(t, successCount.Load(), countVersions(t, g))
		require.Zero(t, g.uploads.CountBatchedWrites())
	})
}

func TestCommandsOfABatchKeepTheirSignedDates(t *testing.T) {
	_, g := newFakeCluster(t)
	var recent *pb.CommandTime
	for _, signedAt := range []int64{1, 1, 2, 0, 1} {
		command := &pb.Command{}
		require.NoError(t, g.stampCommand(signedAt, command, recent))
		require.Equal(t, signedAt, command.Time.SignedAtUs)
		recent = command.Time
	}
}

// revocableBody refuses its commit from revokedAt.
type revocableBody struct {
	*bytes.Reader
	revokedAt time.Time
}

func (b revocableBody) CheckCommit() error {
	if time.Now().Before(b.revokedAt) {
		return nil
	}
	return object.NewError(object.AccessDenied, "the access key has been revoked")
}

func TestSmallWriteIsCheckedAgainAfterSlowStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 40
		cluster, g := newFakeCluster(t)
		cluster.beforeWrite = func(int) { time.Sleep(6 * time.Second) }
		var writes sync.WaitGroup
		for index := range writeCount {
			writes.Go(func() {
				content := generateBytes([]int{100, upload.MaxGroupedChunkSize}[index/2%2])
				reader := revocableBody{bytes.NewReader(content), time.Now().Add([]time.Duration{time.Second, time.Hour}[index%2])}
				if err := putBulkObject(t.Context(), g, index, Body{Reader: reader, Size: reader.Size()}); index%2 == 0 {
					assert.ErrorIs(t, err, object.AccessDenied)
				} else {
					assert.NoError(t, err)
				}
			})
		}
		writes.Wait()
		require.Equal(t, writeCount/2, countVersions(t, g))
	})
}
