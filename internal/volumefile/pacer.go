package volumefile

import (
	"sync/atomic"
	"time"
)

const (
	// Writes under minPacedSize are neither measured nor delayed.
	minPacedSize = 1 << 20
	// A disk that writes less than slowWriteRate bytes per second is paced.
	slowWriteRate = 300 << 20
	// pacedWriteSize bounds the write that a client read can find ahead of it.
	pacedWriteSize = 4 << 20
	// maxReadPriorityDelay bounds the time for which client reads delay one write.
	maxReadPriorityDelay = 50 * time.Millisecond
	readPollInterval     = time.Millisecond
	// pacedBatchSize replaces maxBatchSize on a paced disk, whose sync costs as much as megabytes of data.
	pacedBatchSize = 12 << 20
)

// writePacer shares a slow disk between large writes and client reads. A cold read is a chain of up to
// six dependent operations, and each would otherwise wait behind two whole batches; see journal/decisions/hard-disks.md.
type writePacer struct {
	// semaphore is held by the one large write in progress on a slow disk.
	semaphore chan struct{}
	// readCount counts the client reads in progress.
	readCount atomic.Int64
	// mebibyteTime is the moving average of the time that writing one MiB takes.
	mebibyteTime atomic.Int64
}

func (p *writePacer) isSlow() bool {
	return time.Duration(p.mebibyteTime.Load()) > time.Second/(slowWriteRate>>20)
}

func (p *writePacer) getBatchSize() int64 {
	if p.isSlow() {
		return pacedBatchSize
	}
	return maxBatchSize
}

func (p *writePacer) waitForReads() {
	for start := time.Now(); p.readCount.Load() > 0 && time.Since(start) < maxReadPriorityDelay; {
		time.Sleep(readPollInterval)
	}
}

// BeginClientRead gives a read precedence over large writes until EndClientRead. It includes loading the member.
func (s *Store) BeginClientRead() { s.pacer.readCount.Add(1) }

// EndClientRead ends one BeginClientRead.
func (s *Store) EndClientRead() { s.pacer.readCount.Add(-1) }

// HasClientRequests reports whether a client's read or write is in progress. The archive does not count, because it never pauses.
func (s *Store) HasClientRequests() bool {
	return s.pacer.readCount.Load() > 0 || s.clientGroupCount.Load() > 0
}

// pacedFile is a File whose writes pass through a writePacer.
type pacedFile struct {
	File
	pacer *writePacer
}

func (f pacedFile) WriteAt(segments [][]byte, offset int64) error {
	size := SumLengths(segments)
	if size < minPacedSize {
		return f.File.WriteAt(segments, offset)
	}
	if !f.pacer.isSlow() {
		return f.writeMeasured(segments, offset, size)
	}
	f.pacer.semaphore <- struct{}{}
	defer func() { <-f.pacer.semaphore }()
	for pieceCount := (size + pacedWriteSize/2) / pacedWriteSize; size > 0; pieceCount-- {
		pieceSize := alignUp(size / max(pieceCount, 1))
		var piece [][]byte
		piece, segments = splitSegments(segments, pieceSize)
		f.pacer.waitForReads()
		if err := f.writeMeasured(piece, offset, pieceSize); err != nil {
			return err
		}
		offset, size = offset+int64(pieceSize), size-pieceSize
	}
	return nil
}

func (f pacedFile) writeMeasured(segments [][]byte, offset int64, size int) error {
	start := time.Now()
	err := f.File.WriteAt(segments, offset)
	sample, average := int64(float64(time.Since(start))*(1<<20)/float64(size)), f.pacer.mebibyteTime.Load()
	f.pacer.mebibyteTime.Store(average + (sample-average)/8)
	return err
}

// splitSegments returns the first size bytes of segments and the rest, without changing segments.
func splitSegments(segments [][]byte, size int) (head, tail [][]byte) {
	for _, segment := range segments {
		count := min(size, len(segment))
		if size -= count; count > 0 {
			head = append(head, segment[:count])
		}
		if count < len(segment) {
			tail = append(tail, segment[count:])
		}
	}
	return head, tail
}

// SumLengths returns the number of bytes in segments.
func SumLengths(segments [][]byte) (size int) {
	for _, segment := range segments {
		size += len(segment)
	}
	return size
}
