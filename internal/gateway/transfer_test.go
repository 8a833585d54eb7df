package gateway

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

// pathSizes selects each write path: unreserved, hashed inline, hashed in parallel, and pipelined.
var pathSizes = []int{100, upload.MaxUnreservedSize + 1, object.SmallChunkLimit, object.ChunkSize + 1}

// hookReader calls hook before its first read.
type hookReader struct {
	io.Reader
	hook func()
}

func (r *hookReader) Read(destination []byte) (int, error) {
	if hook := r.hook; hook != nil {
		r.hook = nil
		hook()
	}
	return r.Reader.Read(destination)
}

type fixedTrailer []byte

func (t fixedTrailer) GetChecksum() []byte { return t }

func TestBodiesRoundTripAtChunkBoundaries(t *testing.T) {
	const smallLimit = object.SmallChunkLimit
	for _, size := range []int{0, 1, smallLimit - 1, smallLimit, object.ChunkSize, object.ChunkSize + 1, 5 * object.ChunkSize} {
		data := generateBytes(size)
		expectedMD5, expectedCRC := md5.Sum(data), checksum.New(checksum.CRC32C)
		expectedCRC.Write(data)
		for _, declaredSize := range []int64{int64(size), UnknownSize} {
			t.Run(fmt.Sprintf("%d declared as %d", size, declaredSize), func(t *testing.T) {
				cluster, g := newFakeCluster(t)
				result, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: Body{
					Reader: iotest.HalfReader(bytes.NewReader(data)), Size: declaredSize, ExpectedMD5: expectedMD5[:],
					ChecksumAlgorithm: checksum.CRC32C, Trailer: fixedTrailer(expectedCRC.Sum(nil)),
				}})
				require.NoError(t, err)
				require.Equal(t, expectedMD5[:], result.Version.Etag.Digest)
				require.Len(t, cluster.chunks, (size+object.ChunkSize-1)/object.ChunkSize)
				cluster.sweepChunks()
				requireContent(t, g, nil, data)
			})
		}
	}
}

func TestBadBodyCommitsNothing(t *testing.T) {
	_, g := newFakeCluster(t)
	errSignature := errors.New("signature mismatch")
	for _, size := range pathSizes {
		data := generateBytes(size)
		failAtEnd := func(err error) io.Reader { return io.MultiReader(bytes.NewReader(data), iotest.ErrReader(err)) }
		for name, testCase := range map[string]struct {
			change   func(*Body)
			expected error
		}{
			"error after the last byte": {func(b *Body) { b.Reader = failAtEnd(errSignature) }, errSignature},
			"error with the last byte":  {func(b *Body) { b.Reader = iotest.DataErrReader(failAtEnd(errSignature)) }, errSignature},
			"truncated unknown size":    {func(b *Body) { b.Reader, b.Size = failAtEnd(io.ErrUnexpectedEOF), UnknownSize }, io.ErrUnexpectedEOF},
			"short":                     {func(b *Body) { b.Size++ }, object.IncompleteBody},
			"long":                      {func(b *Body) { b.Size-- }, object.IncompleteBody},
			"oversized":                 {func(b *Body) { b.Size = object.MaxPartSize + 1 }, object.EntityTooLarge},
			"wrong MD5":                 {func(b *Body) { b.ExpectedMD5 = make([]byte, md5.Size) }, object.BadDigest},
			"wrong checksum":            {func(b *Body) { b.ChecksumAlgorithm, b.ExpectedChecksum = checksum.CRC32, []byte("1234") }, object.BadDigest},
			"missing trailer":           {func(b *Body) { b.ChecksumAlgorithm, b.Trailer = checksum.CRC32, fixedTrailer(nil) }, object.BadDigest},
		} {
			body := makeBody(data)
			testCase.change(&body)
			_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
			require.ErrorIs(t, err, testCase.expected, "%s, size %d", name, size)
		}
	}
	require.Zero(t, countVersions(t, g))
}

func TestRangesAcrossPartsAndChunks(t *testing.T) {
	_, g := newFakeCluster(t)
	random := rand.New(rand.NewPCG(1, 1))
	var parts [][]byte
	for range 3 * initialPartCount {
		parts = append(parts, generateBytes(1+random.IntN(3000)))
	}
	smallPartsSize := len(bytes.Join(parts, nil))
	parts = append(parts, generateBytes(object.ChunkSize+5000), generateBytes(10), nil)
	content := bytes.Join(parts, nil)
	putParts(t, g, parts)
	requireContent(t, g, nil, content)
	for range 100 {
		first := int64(random.IntN(smallPartsSize))
		if random.IntN(4) == 0 {
			first = int64(len(content) - 1 - random.IntN(10_000))
		}
		last := min(first+random.Int64N(int64(smallPartsSize)), int64(len(content)-1))
		requireContent(t, g, &pb.ByteRange{First: &first, Last: &last}, content[first:last+1])
	}
}

func TestReadThatLosesBytesFails(t *testing.T) {
	for _, lostIndex := range []uint32{0, 2} {
		cluster, g := newFakeCluster(t)
		putBytes(t, g, testName.Key, generateBytes(2*object.ChunkSize+1))
		maps.DeleteFunc(cluster.chunks, func(address volume.ChunkAddress, _ fakeChunk) bool { return address.Index == lostIndex })
		result, err := g.GetObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
		if lostIndex > 0 {
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, result.Body)
			result.Body.Close()
		}
		require.ErrorIs(t, err, object.ServiceUnavailable)

		_, err = g.CopyObject(t.Context(), &CopyObjectRequest{
			ObjectName: ObjectName{Bucket: testBucket, Key: "copy"}, Source: CopySource{VersionName: VersionName{ObjectName: testName}},
		})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Equal(t, 1, countVersions(t, g))
	}
}

func TestReadOutlivesDeletionOfItsVersion(t *testing.T) {
	_, g := newFakeCluster(t)
	parts := make([][]byte, 4*maxFetchCount)
	for index := range parts {
		parts[index] = generateBytes(100 + index)
	}
	putParts(t, g, parts)
	result, err := g.GetObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
	require.NoError(t, err)
	defer result.Body.Close()
	_, err = g.DeleteObject(t.Context(), &DeleteObjectRequest{VersionName: VersionName{ObjectName: testName, VersionID: result.VersionID}})
	require.NoError(t, err)
	require.NoError(t, iotest.TestReader(result.Body, bytes.Join(parts, nil)))
}

// After a bucket is recreated, a gateway still has the old ID. Its write must succeed, and the chunks
// must name the new bucket, or the sweeper deletes them under an acknowledged version.
func TestStaleBucketIDNeitherLosesNorRefusesWrite(t *testing.T) {
	for _, size := range pathSizes {
		cluster, g := newFakeCluster(t)
		staleLister := cluster.newGateway(0)
		require.Zero(t, countVersions(t, g)+countVersions(t, staleLister))
		cluster.replaceBucket()

		data := generateBytes(size)
		putBytes(t, g, testName.Key, data)
		cluster.sweepChunks()
		requireContent(t, g, nil, data)
		require.Equal(t, 1, countVersions(t, staleLister))
	}
}

func TestBucketDeletedDuringWriteIsNoSuchBucket(t *testing.T) {
	for _, size := range pathSizes {
		cluster, g := newFakeCluster(t)
		body := makeBody(generateBytes(size))
		body.Reader = &hookReader{Reader: body.Reader, hook: cluster.deleteBucket}
		_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
		require.ErrorIs(t, err, object.NoSuchBucket)
	}
}

func TestExhaustedBudgetEndsInSlowDownBeforeBodyIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, _ := newFakeCluster(t)
		g := cluster.newGateway(1)
		held, err := g.budget.Writes.Large.ReserveMemory(t.Context(), memorybudget.Request{Size: object.ChunkSize})
		require.NoError(t, err)
		defer held.ReleaseMemory()
		body := Body{Reader: iotest.ErrReader(errors.New("the body was read")), Size: object.ChunkSize}
		_, err = g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
		require.ErrorIs(t, err, object.SlowDown)
	})
}

func TestConcurrentCopiesFinishWithSmallestBudget(t *testing.T) {
	cluster, _ := newFakeCluster(t)
	g := cluster.newGateway(1)
	data := generateBytes(2*object.ChunkSize + 1)
	putBytes(t, g, testName.Key, data)
	var copies errgroup.Group
	for range 4 {
		copies.Go(func() error {
			_, err := g.CopyObject(t.Context(), &CopyObjectRequest{
				ObjectName: testName, Source: CopySource{VersionName: VersionName{ObjectName: testName}}, ReplaceHeaders: true,
			})
			return err
		})
	}
	require.NoError(t, copies.Wait())
	requireContent(t, g, nil, data)
}
