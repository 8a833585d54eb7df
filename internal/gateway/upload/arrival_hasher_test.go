package upload

import (
	"bytes"
	"crypto/md5"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/memorybudget"
	"github.com/rangestore/rangestore/internal/object"
)

// pacedReader returns pieces of random sizes at about bytesPerSecond, and fails at failureOffset unless that is 0.
type pacedReader struct {
	content                               []byte
	offset, bytesPerSecond, failureOffset int
	random                                *rand.Rand
}

func (r *pacedReader) Read(destination []byte) (int, error) {
	if r.failureOffset > 0 && r.offset >= r.failureOffset {
		return 0, io.ErrUnexpectedEOF
	} else if r.offset == len(r.content) {
		return 0, io.EOF
	}
	count := copy(destination[:min(len(destination), 1+r.random.IntN(100_000))], r.content[r.offset:])
	r.offset += count
	time.Sleep(time.Duration(count) * time.Second / time.Duration(r.bytesPerSecond))
	return count, nil
}

// receiveBody requires that the chunks and the MD5 are those of the content, and returns the bytes that were hashed on arrival.
func receiveBody(t *testing.T, writer *Writer, source *pacedReader) (earlySize int) {
	reader := bodyReader{writer: writer, body: Body{Reader: source, Size: int64(len(source.content))}}
	for offset := 0; !reader.hasEnded; {
		chunk, err := reader.readChunk(t.Context(), memorybudget.Reservation{})
		if err != nil {
			assert.Positive(t, source.failureOffset, err)
			return 0
		}
		assert.True(t, bytes.HasPrefix(source.content[offset:], chunk.Bytes), "chunk at offset %d", offset)
		offset, earlySize = offset+len(chunk.Bytes), earlySize+reader.digests.hashedSize
		defer reader.startHashing(chunk.Buffer).waitUntilDone()
		chunk.ReleaseBuffer()
	}
	reader.lastHashing.waitUntilDone()
	assert.Equal(t, md5.Sum(source.content), [md5.Size]byte(reader.digests.md5.Sum(nil)))
	return earlySize
}

func TestSlowBodiesAreHashedOnArrivalWhereverTheyAreKept(t *testing.T) {
	const bodyCount = 20
	content := make([]byte, object.ChunkSize+object.ChunkSize/2+bodyCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, test := range map[string]struct {
		spoolMemorySize int64
		usesFiles       bool
	}{"memory": {1 << 30, false}, "memory and files": {5 * object.ChunkSize, true}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) })
				writer := NewWriter(Options{Budget: memorybudget.New(128<<20, 0, nil, nil), SpoolDirectories: []string{t.TempDir()},
					SpoolMemorySize: test.spoolMemorySize, Logger: slog.New(slog.DiscardHandler)})
				var bodies sync.WaitGroup
				var earlySize, totalSize atomic.Int64
				for index := range bodyCount {
					random := rand.New(rand.NewPCG(uint64(index), 0))
					source := &pacedReader{content: content[index:][:3<<20+random.IntN(object.ChunkSize)], bytesPerSecond: 1<<20 + random.IntN(1<<20), random: random}
					if index%7 == 0 {
						source.failureOffset = 1 + random.IntN(2<<20)
					} else {
						totalSize.Add(int64(len(source.content)))
					}
					bodies.Go(func() { earlySize.Add(int64(receiveBody(t, writer, source))) })
				}
				time.Sleep(time.Second)
				require.Equal(t, test.usesFiles, writer.GetSpoolSize() > 0)
				require.Positive(t, writer.GetSpoolMemorySize())
				require.LessOrEqual(t, writer.GetSpoolMemorySize(), test.spoolMemorySize)
				bodies.Wait()
				require.Positive(t, earlySize.Load())
				if !test.usesFiles {
					require.Greater(t, earlySize.Load(), totalSize.Load()*2/3)
				}
				require.Zero(t, writer.GetSpoolMemorySize())
				require.True(t, writer.Budget.Writes.Large.IsIdle())
				require.Empty(t, writer.hasher.arrivals.ready)
			})
		})
	}
}
