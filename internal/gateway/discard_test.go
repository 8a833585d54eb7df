package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/volume"
)

func TestFailedBodyBecomesGarbageAndItsRetryCommits(t *testing.T) {
	large, medium := generateBytes(2*object.ChunkSize+1), generateBytes(1<<20)
	bodies := map[string]func() Body{
		"interrupted":               func() Body { return Body{Reader: bytes.NewReader(large[:len(large)-1]), Size: int64(len(large))} },
		"wrong digest":              func() Body { return makeBodyWithWrongDigest(large) },
		"wrong digest of one chunk": func() Body { return makeBodyWithWrongDigest(medium) },
	}
	for name, makeFailingBody := range bodies {
		for _, version := range []clusterversion.Version{clusterversion.MinServing, clusterversion.Latest} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c, g := newFakeCluster(t)
					c.clusterVersion = version
					uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
					require.NoError(t, err)
					upload, caller := UploadName{ObjectName: testName, UploadID: uploadID}, Caller{ClientToken: "token"}
					_, err = g.UploadPart(t.Context(), &UploadPartRequest{UploadName: upload, PartNumber: 1, Body: makeFailingBody()})
					require.Error(t, err)
					_, err = g.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeFailingBody()})
					require.Error(t, err)

					require.GreaterOrEqual(t, len(c.chunks), 2)
					c.deleteGarbageChunks()
					require.Empty(t, slices.Collect(maps.Keys(c.chunks)))
					require.Zero(t, countVersions(t, g))
					parts, err := g.ListParts(t.Context(), upload, nil, 0, 1)
					require.NoError(t, err)
					require.Empty(t, parts.Parts)

					_, err = g.PutObject(t.Context(), &PutObjectRequest{Caller: caller, ObjectName: testName, Body: makeBody(large)})
					require.NoError(t, err)
					c.deleteGarbageChunks()
					requireContent(t, g, nil, large)
				})
			})
		}
	}
}

func TestChunksInFlightAtADisconnectBecomeGarbage(t *testing.T) {
	for _, size := range []int{100, 1 << 20, 2 * object.ChunkSize} {
		synctest.Test(t, func(t *testing.T) {
			c, g := newFakeCluster(t)
			ctx, disconnect := context.WithCancel(t.Context())
			c.beforeWrite = func(int) { disconnect() }
			_, err := g.PutObject(ctx, &PutObjectRequest{ObjectName: testName, Body: makeBody(generateBytes(size))})
			require.Error(t, err)
			require.NotEmpty(t, c.chunks)
			c.deleteGarbageChunks()
			require.Empty(t, slices.Collect(maps.Keys(c.chunks)))
		})
	}
}

func makeBodyWithWrongDigest(data []byte) Body {
	body := makeBody(data)
	body.ExpectedMD5 = make([]byte, md5.Size)
	return body
}

// deleteGarbageChunks deletes the chunks that the garbage records name, as the reclaimer does.
func (c *fakeCluster) deleteGarbageChunks() {
	c.store.ReadRange(c.makeKey(testName.Key), func(view statemachine.View) error {
		page, err := objectstate.ScanGarbage(view, nil, math.MaxInt64)
		for _, garbage := range page.Due {
			maps.DeleteFunc(c.chunks, func(address volume.ChunkAddress, _ fakeChunk) bool {
				return slices.Contains(garbage.Chunks, objectstate.ChunkAddress{VolumeID: address.VolumeID, WriteID: address.WriteID, Index: address.Index})
			})
		}
		return err
	})
}
