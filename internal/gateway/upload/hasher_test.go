package upload

import (
	"crypto/md5"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/checksum"
)

// Whatever the average write time is, a chunk whose own write has ended waits for no other.
func TestHashingKeepsChunkOrderAndAddsNoWait(t *testing.T) {
	for _, writeTime := range []time.Duration{0, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var hasher chunkHasher
			hasher.writeTime.Store(int64(writeTime))
			startedAt, random := time.Now(), rand.NewChaCha8([32]byte{})
			contents, digests, tasks := make([][]byte, 20), make([]digester, 20), make([][]*hashTask, 20)
			for index := range contents {
				digests[index] = newDigester(checksum.CRC32)
				var previous *hashTask
				for _, size := range []int{256 << 10, 256 << 10, 100_000 + index} {
					data := buffer.GetBuffer(size)
					_, _ = random.Read(data.Bytes)
					previous = hasher.startTask(digests[index], data, previous)
					contents[index], tasks[index] = append(contents[index], data.Bytes...), append(tasks[index], previous)
					data.Release()
				}
			}
			synctest.Wait()
			for index, content := range contents {
				for _, task := range tasks[index] {
					task.waitUntilDone()
				}
				expected := checksum.New(checksum.CRC32)
				expected.Write(content)
				require.Equal(t, expected.Sum(nil), digests[index].checksum.Sum(nil))
				require.Equal(t, md5.Sum(content), [md5.Size]byte(digests[index].md5.Sum(nil)))
			}
			require.Zero(t, time.Since(startedAt))
		})
	}
}

func TestChunksOfALoneBodyStopWaitingForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasher chunkHasher
		hasher.writeTime.Store(int64(time.Hour))
		digests, data := newDigester(checksum.CRC32), buffer.GetBuffer(256<<10)
		var previous *hashTask
		for range maxChunksInFlight {
			previous = hasher.startTask(digests, data, previous)
			previous.waitUntilDone()
		}
		startedAt := time.Now()
		<-hasher.startTask(digests, data, previous).done
		require.Zero(t, time.Since(startedAt))
	})
}
