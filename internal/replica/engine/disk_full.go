package engine

import (
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/diskerror"
)

// minOpenSpace covers the tables that replaying the WAL writes, and the next WAL.
const minOpenSpace = 2 * memTableSize

const haltReportInterval = 100 * time.Millisecond

// explainFailure adds the directory and the remedy to a lack of space.
func (e *Engine) explainFailure(err error) error {
	if !diskerror.IsOutOfSpace(err) {
		return err
	}
	return fmt.Errorf("the file system of %s is full (%w). No acknowledged write is lost. Enlarge the file system or the quota, "+
		"or delete files outside that directory, until at least %d MiB are free, and start the node again", e.directory, err, minOpenSpace>>20)
}

// checkOpenSpace keeps repeated starts on a full disk from leaving more files behind. It passes if the
// file system reports no usage.
func (e *Engine) checkOpenSpace() error {
	if usage, err := e.FS.GetDiskUsage(e.directory); err == nil && usage.AvailBytes < minOpenSpace {
		return e.explainFailure(fmt.Errorf("%w: %d bytes available", syscall.ENOSPC, usage.AvailBytes))
	}
	return nil
}

// haltEngine reports a failed write of Pebble, and never returns: Pebble would panic, retry without a
// delay, or continue as if the write had succeeded. The files are then as after a crash. The engine
// can no longer be closed, so the process must exit.
func (e *Engine) haltEngine(cause error) {
	e.haltOnce.Do(func() {
		e.haltCause = e.explainFailure(cause)
		close(e.halted)
	})
	// The report is repeated because a store ignores it until it has started.
	for ; ; time.Sleep(haltReportInterval) {
		e.fail(e.haltCause)
	}
}

// IsHalted reports whether a write has failed. A halted engine cannot be closed.
func (e *Engine) IsHalted() bool {
	select {
	case <-e.halted:
		return true
	default:
		return false
	}
}

// openPebble is pebble.Open that also returns if the engine halts. Damage is reported as ErrCorrupt.
func (e *Engine) openPebble(path string) (*pebble.DB, error) {
	var db *pebble.DB
	finished := make(chan error, 1)
	go func() {
		var err error
		defer func() {
			// Pebble panics on some malformed files.
			if failure := recover(); failure != nil {
				err = fmt.Errorf("pebble panicked: %v", failure)
			}
			finished <- err
		}()
		db, err = pebble.Open(path, e.options.Clone())
	}()
	select {
	case err := <-finished:
		// A failed operation can surface as an unrelated error or panic, which then proves no damage.
		if failure := e.failures.getLastFailure(); err != nil && failure != nil {
			return nil, fmt.Errorf("%w (Pebble reported: %s)", failure, err.Error())
		}
		return db, classifyOpenError(err)
	case <-e.halted:
		return nil, e.haltCause
	}
}
