package spool

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// The reserve is a tenth of the file system, up to maxReserveSize.
	maxReserveSize = 4 << 30
	// maxOperationCount bounds the threads that the operations of one queue can block.
	maxOperationCount = 32
	// After a write timeout the upload continues elsewhere. After a read timeout it fails.
	writeTimeout = 5 * time.Second
	readTimeout  = 15 * time.Second
)

var errStalled = errors.New("the file system does not respond")

// operationQueue is a semaphore, and the timeout for the wait and the operation together.
type operationQueue struct {
	slots   chan struct{}
	timeout time.Duration
}

// directory runs the system calls of its files on other goroutines, because one that hangs cannot be interrupted.
type directory struct {
	path        string
	reportStall func(error)
	// A file system that blocks writes may still serve reads.
	writes, reads operationQueue
	// overdueCount counts the operations that have timed out and still run.
	overdueCount atomic.Int32
}

func newDirectory(path string, reportStall func(error)) *directory {
	return &directory{path: path, reportStall: reportStall,
		writes: operationQueue{make(chan struct{}, maxOperationCount), writeTimeout},
		reads:  operationQueue{make(chan struct{}, maxOperationCount), readTimeout}}
}

func (d *directory) newStallError() error { return fmt.Errorf("%q: %w", d.path, errStalled) }

// runOperation returns the result of operation, or errStalled. If it returns an error, it calls cleanUp once operation no
// longer runs, which may be much later, and the caller must not touch what operation uses.
func (d *directory) runOperation(queue operationQueue, operation func() error, cleanUp func()) error {
	timeout := time.After(queue.timeout)
	select {
	case queue.slots <- struct{}{}:
	case <-timeout:
		cleanUp()
		return d.newStallError()
	}
	var err error
	done := make(chan struct{})
	go func() {
		err = operation()
		<-queue.slots
		close(done)
	}()
	select {
	case <-done:
		if err != nil {
			cleanUp()
		}
		return err
	case <-timeout:
	}
	if d.overdueCount.Add(1) == 1 {
		d.reportStall(d.newStallError())
	}
	go func() {
		<-done
		cleanUp()
		d.overdueCount.Add(-1)
	}()
	return d.newStallError()
}

func (d *directory) createFile(promisedSize int64) (*os.File, error) {
	if d.overdueCount.Load() > 0 {
		return nil, d.newStallError()
	}
	var file *os.File
	err := d.runOperation(d.writes, func() (err error) {
		file, err = createUnnamedFile(d.path, promisedSize)
		return err
	}, func() {
		if file != nil {
			d.closeFile(file)
		}
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// closeFile waits for the file system, which frees the file's blocks. If it hangs, the directory counts as overdue.
func (d *directory) closeFile(file *os.File) {
	// Nothing depends on the content any more.
	for isStarted := new(atomic.Bool); !isStarted.Load(); {
		_ = d.runOperation(d.writes, func() error { isStarted.Store(true); return file.Close() }, func() {})
	}
}

func createUnnamedFile(directory string, promisedSize int64) (*os.File, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return nil, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	availableSize := int64(statistics.Bavail) * statistics.Bsize
	reserveSize := min(int64(statistics.Blocks)*statistics.Bsize/10, maxReserveSize)
	if availableSize < reserveSize+promisedSize {
		return nil, fmt.Errorf("%q has %d bytes available, expected at least %d", directory, availableSize, reserveSize+promisedSize)
	}
	file, err := os.CreateTemp(directory, "rangestore-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
