package spool

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admission"
)

const (
	// The reserve is a tenth of the file system, up to maxReserveSize.
	maxReserveSize = 4 << 30
	// A tenant gets new files while it holds less than twice the free space. Its files may then still grow, so that they finish.
	creationFreeMultiple = 2
	growthFreeMultiple   = 16
	// maxOperationCount bounds the threads that the operations of one queue can block.
	maxOperationCount = 32
	// After a write timeout the upload continues elsewhere. After a read timeout it fails.
	writeTimeout = 5 * time.Second
	readTimeout  = 15 * time.Second
)

var (
	errStalled       = errors.New("the file system does not respond")
	errShareExceeded = errors.New("the tenant has used its share")
)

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
	usage        admission.Usage
	// capacity is the usage plus the free space above the reserve, as of the last operation.
	capacity    atomic.Int64
	getFreeSize func(path string) (int64, error)
}

func newDirectory(path string, reportStall func(error)) *directory {
	return &directory{path: path, reportStall: reportStall, getFreeSize: getFreeSize,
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

func (d *directory) createFile(owner admission.Owner) (*os.File, error) {
	if d.overdueCount.Load() > 0 {
		return nil, d.newStallError()
	}
	var file *os.File
	err := d.runOperation(d.writes, func() (err error) {
		if err := d.measureCapacity(); err != nil {
			return err
		}
		if err := d.chargeSpace(owner, 0, creationFreeMultiple); err != nil {
			return err
		}
		file, err = createUnnamedFile(d.path)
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

// measureCapacity may block, so it runs within an operation.
func (d *directory) measureCapacity() error {
	freeSize, err := d.getFreeSize(d.path)
	if err == nil {
		d.capacity.Store(d.usage.GetSize() + freeSize)
	}
	return err
}

func (d *directory) chargeSpace(owner admission.Owner, size, freeMultiple int64) error {
	if capacity := d.capacity.Load(); !d.usage.TryAddSize(owner, size, capacity, freeMultiple) {
		return fmt.Errorf("%q has room for %d bytes, of which %d are in use: %w", d.path, max(capacity, 0), d.usage.GetSize(), errShareExceeded)
	}
	return nil
}

// getFreeSize returns the bytes that the file system of path has above its reserve, which may be negative.
func getFreeSize(path string) (int64, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(path, &statistics); err != nil {
		return 0, &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(statistics.Bavail)*statistics.Bsize - min(int64(statistics.Blocks)*statistics.Bsize/10, maxReserveSize), nil
}

func createUnnamedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "rangestore-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
