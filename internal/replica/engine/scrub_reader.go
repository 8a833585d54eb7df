package engine

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const scrubReadSize = 1 << 20

// ScrubReader verifies an engine's files on the device, and adds those that fail to Engine.Damage. It opens them by name, so it
// also finds a file that was deleted or replaced while Pebble has it open.
type ScrubReader struct {
	ctx      context.Context
	engine   *Engine
	throttle volumefile.Throttle
	buffer   []byte
}

// NewScrubReader returns a reader that calls throttle after each read, and reaches no result once ctx is canceled.
func (e *Engine) NewScrubReader(ctx context.Context, throttle volumefile.Throttle) *ScrubReader {
	return &ScrubReader{ctx: ctx, engine: e, throttle: throttle, buffer: volumefile.AllocateBlocks(scrubReadSize)}
}

// ScrubAppendedFiles verifies the MANIFEST and the WAL. It rewrites the inventory, which is in memory, and returns the error of that.
func (c *ScrubReader) ScrubAppendedFiles() error {
	inventory := &c.engine.inventory
	c.scrubAppendedFile(inventory.manifest.Load())
	c.scrubAppendedFile(inventory.wal.Load())
	return inventory.saveRecord()
}

// ScrubTable verifies the checksum of every block, and reports whether it has reached a result.
func (c *ScrubReader) ScrubTable(number uint64) bool {
	return c.scrubFile(TableKind.FormatName(number), func(file *directFile) error {
		if _, err := c.engine.inventory.fingerprints.verifyTable(number, file); err != nil {
			return err
		}
		readable, err := sstable.NewSimpleReadable(file)
		if err != nil {
			return err
		}
		reader, err := sstable.NewReader(c.ctx, readable, c.engine.MakeReaderOptions())
		if err != nil {
			return err
		}
		return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	})
}

func (c *ScrubReader) scrubAppendedFile(appended *appendedFile) {
	if appended == nil {
		return
	}
	size, expected := appended.getContent()
	c.scrubFile(appended.name, func(file *directFile) error {
		digest := crc32.New(castagnoliTable)
		if _, err := io.Copy(digest, io.NewSectionReader(file, 0, size)); err != nil {
			return err
		}
		if digest.Sum32() != expected {
			return fmt.Errorf("the first %d bytes have checksum %08x, expected %08x", size, digest.Sum32(), expected)
		}
		return nil
	})
}

// scrubFile records the damage that verify finds. The store's damage monitor ignores a file that Pebble has deleted meanwhile.
func (c *ScrubReader) scrubFile(name string, verify func(*directFile) error) (hasResult bool) {
	e := c.engine
	file, err := e.FS.Open(e.GetPath(PebbleDirectory, name))
	if err == nil {
		setFileFlags(file, unix.O_DIRECT)
		err = verify(&directFile{File: file, reader: c})
		_ = file.Close() // It was only read.
	}
	switch class := diskerror.ClassifyError(err); {
	case errors.Is(c.ctx.Err(), context.Canceled):
		return false
	case class == diskerror.Damage:
		e.Damage.AddFile(name, err)
	case class == diskerror.Refused:
		_ = e.observeError(err)
		return false
	case err != nil:
		return false
	}
	return true
}

// setFileFlags ignores a refusal: a file system without direct I/O is read through the page cache.
func setFileFlags(file vfs.File, flags int) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	}
}

// directFile reads a file in aligned windows, at the rate of its reader's throttle.
type directFile struct {
	vfs.File
	reader *ScrubReader
	// window is the content from windowOffset.
	window       []byte
	windowOffset int64
}

func (f *directFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		start := offset + int64(count) - f.windowOffset
		if start >= 0 && start < int64(len(f.window)) {
			count += copy(destination[count:], f.window[start:])
		} else if err := f.loadWindow(offset + int64(count)); err != nil {
			return count, err
		}
	}
	return count, nil
}

func (f *directFile) loadWindow(offset int64) error {
	c := f.reader
	f.window, f.windowOffset = nil, offset&^(volumefile.BlockSize-1)
	// A read that ends at the end of the file has an error and all bytes. Any other error recurs in the next window.
	count, err := f.File.ReadAt(c.buffer, f.windowOffset)
	if count == 0 && errors.Is(err, unix.EINVAL) { // The file system has accepted O_DIRECT, but not this alignment.
		setFileFlags(f.File, 0)
		count, err = f.File.ReadAt(c.buffer, f.windowOffset)
	}
	if f.windowOffset+int64(count) <= offset {
		return fmt.Errorf("read offset %d: %w", offset, errors.Join(io.ErrUnexpectedEOF, err))
	}
	f.window = c.buffer[:count]
	return c.throttle(c.ctx, int64(count))
}

// Close leaves the file to scrubFile, because a table's reader closes it only if it could be created.
func (*directFile) Close() error { return nil }

// MakeReaderOptions returns the options with which a table of this engine is read.
func (e *Engine) MakeReaderOptions() sstable.ReaderOptions {
	options := e.options.Clone()
	options.EnsureDefaults()
	return options.MakeReaderOptions()
}
