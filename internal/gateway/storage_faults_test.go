package gateway

import (
	"io"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestFullStorageDisksRefuseWritesWithoutBytes(t *testing.T) {
	c, g := newFakeCluster(t)
	putBytes(t, g, testName.Key, generateBytes(10))
	c.areDisksFull = true
	_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: makeBody(nil)})
	require.ErrorIs(t, err, object.StorageFull)
	_, err = g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
	require.ErrorIs(t, err, object.StorageFull)
	_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: VersionName{ObjectName: testName}})
	require.NoError(t, err)
}

func TestRetryGetsItsOutcomeWhileStorageDisksAreFull(t *testing.T) {
	c, g := newFakeCluster(t)
	sendRequests := func() (versionID, uploadID string) {
		put, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody(nil)})
		require.NoError(t, err)
		uploadID, err = g.CreateUpload(t.Context(), &CreateUploadRequest{Caller: testCaller, ObjectName: testName})
		require.NoError(t, err)
		_, err = g.UploadPart(t.Context(), &UploadPartRequest{
			Caller: testCaller, UploadName: UploadName{ObjectName: testName, UploadID: uploadID}, PartNumber: 1, Body: makeBody(nil),
		})
		require.NoError(t, err)
		return put.VersionID, uploadID
	}
	versionID, uploadID := sendRequests()
	c.areDisksFull = true
	retriedVersionID, retriedUploadID := sendRequests()
	require.Equal(t, []string{versionID, uploadID}, []string{retriedVersionID, retriedUploadID})
	_, err := g.CreateUpload(t.Context(), &CreateUploadRequest{Caller: Caller{ClientToken: "other"}, ObjectName: testName})
	require.ErrorIs(t, err, object.StorageFull)
}

func TestRetryWithABodyGetsItsOutcomeWhileStorageDisksAreFull(t *testing.T) {
	// The write of the last size is refused before the end of its body.
	for _, size := range []int{1000, 300_000, 3 << 20, 10*object.ChunkSize + 1} {
		t.Run(strconv.Itoa(size), func(t *testing.T) {
			c, g := newFakeCluster(t)
			uploadID, err := g.CreateUpload(t.Context(), &CreateUploadRequest{ObjectName: testName})
			require.NoError(t, err)
			data := generateBytes(size)
			putObject := func() (VersionResult, error) {
				return g.PutObject(t.Context(), &PutObjectRequest{Caller: testCaller, ObjectName: testName, Body: makeBody(data)})
			}
			uploadPart := func() (StoredPart, error) {
				name := UploadName{ObjectName: testName, UploadID: uploadID}
				return g.UploadPart(t.Context(), &UploadPartRequest{Caller: testCaller, UploadName: name, PartNumber: 1, Body: makeBody(data)})
			}
			version, err := putObject()
			require.NoError(t, err)
			part, err := uploadPart()
			require.NoError(t, err)

			c.areDisksFull = true
			retriedVersion, err := putObject()
			require.NoError(t, err)
			require.Equal(t, version.VersionID, retriedVersion.VersionID)
			retriedPart, err := uploadPart()
			require.NoError(t, err)
			require.Equal(t, part.MD5, retriedPart.MD5)

			for _, offset := range []int{0, size - 1} {
				data[offset]++
				_, err = putObject()
				require.ErrorIs(t, err, object.IdempotentParameterMismatch)
				_, err = uploadPart()
				require.ErrorIs(t, err, object.IdempotentParameterMismatch)
				data[offset]--
			}
		})
	}
}

func TestUnreadableChunkIsReportedWithItsOwner(t *testing.T) {
	for name, write := range map[string]func(*Gateway){
		"put":       func(g *Gateway) { putBytes(t, g, testName.Key, generateBytes(10)) },
		"multipart": func(g *Gateway) { putParts(t, g, [][]byte{generateBytes(10)}) },
	} {
		c, g := newFakeCluster(t)
		write(g)
		require.Len(t, c.chunks, 1)
		for address, chunk := range c.chunks {
			delete(c.chunks, address)
			result, err := g.GetObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
			if err == nil {
				_, err = io.ReadAll(result.Body)
				result.Body.Close()
			}
			require.Error(t, err, name)
			require.Equal(t, address, c.reportedAddress, name)
			require.True(t, chunk.owner.EqualVT(c.reportedOwner), name)
		}
	}
}
