package gateway

import (
	"bytes"
	"testing"
	"testing/synctest"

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
