package replica

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const (
	minScrubRate  = 8 << 20
	scrubReadSize = 1 << 20
	// scrubSaveInterval bounds the scrubbing that a restart repeats, apart from the current table.
	scrubSaveInterval = time.Minute
)

var scrubRecordKey = []byte{prefixStore, 1}

// scrubber rereads the store's files from the device once per scrub interval. It opens them by name, so it
// also finds a file that was deleted or replaced while Pebble has it open.
type scrubber struct {
	store *Store
	// saved is the stored form of position.
	position, saved *pb.ScrubRecord
	savedAt         time.Time
	pacer           pacer
	rate            int64
	buffer          []byte
}

// SetScrubInterval sets the time between two scrubs of each file, and between two comparisons of each
// range's replicas. Neither runs before the first call.
func (s *Store) SetScrubInterval(interval time.Duration) { s.scrubInterval.Store(int64(interval)) }

func (s *Store) runScrubber() {
	c := &scrubber{store: s, position: &pb.ScrubRecord{}, rate: minScrubRate, buffer: volumefile.AllocateBlocks(scrubReadSize)}
	// Without a readable position a pass starts at once.
	_, _ = getRecord(s.db, scrubRecordKey, c.position)
	c.saved = c.position.CloneVT()
	for _, number := range c.position.DamagedTables {
		c.scrubTable(number)
	}
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	runOnEvent(s.ctx, ticker.C, func() {
		if err := errors.Join(c.continuePass(), c.savePosition(false)); err != nil {
			s.failStore(fmt.Errorf("scrub: %w", err))
		}
	})
}

// continuePass starts a pass if one is due, and runs it to its end. Tables that Pebble creates meanwhile
// belong to the next pass.
func (c *scrubber) continuePass() error {
	s, position := c.store, c.position
	now, interval := s.options.Clock.GetWall(), time.Duration(s.scrubInterval.Load())
	isRunning := position.NextTable < position.EndTable
	if interval == 0 || !isRunning && position.PassStartUs != 0 && now.Sub(time.UnixMicro(position.PassStartUs)).Abs() < interval {
		return nil
	}
	tables, err := s.engine.listTables()
	if err != nil {
		return err
	}
	numbers, storeSize := slices.Sorted(maps.Keys(tables)), s.db.Metrics().DiskSpaceUsage()
	if !isRunning {
		position.PassStartUs, position.NextTable, position.EndTable = now.UnixMicro(), 0, slices.Max(append(numbers, 0))+1
		c.scrubAppendedFile(s.engine.inventory.manifest.Load())
		c.scrubAppendedFile(s.engine.inventory.wal.Load())
		// The inventory is in memory, so rewriting it repairs any damage.
		if err := s.engine.inventory.saveRecord(); diskerror.IsDamage(err) {
			return err
		}
	}
	for _, number := range numbers {
		if number < position.NextTable || number >= position.EndTable {
			continue
		}
		// The rate lets a pass finish in half of the interval.
		c.rate = max(minScrubRate, int64(2*float64(storeSize)/max(1, time.Duration(s.scrubInterval.Load()).Seconds())))
		if !c.scrubTable(number) {
			return nil
		}
		position.NextTable = number + 1
		if err := c.savePosition(false); err != nil {
			return err
		}
	}
	position.NextTable = position.EndTable
	return c.savePosition(true)
}

// savePosition stores progress once per scrubSaveInterval, and a change of the damaged tables at once.
func (c *scrubber) savePosition(isUrgent bool) error {
	c.position.DamagedTables = nil
	causes, _ := c.store.engine.damage.listFiles()
	for _, name := range slices.Sorted(maps.Keys(causes)) {
		if number, isTable := tableKind.parseName(name); isTable {
			c.position.DamagedTables = append(c.position.DamagedTables, number)
		}
	}
	isDue := isUrgent || time.Since(c.savedAt) > scrubSaveInterval || !slices.Equal(c.position.DamagedTables, c.saved.DamagedTables)
	if !isDue || c.position.EqualVT(c.saved) || c.store.isStopped() {
		return nil
	}
	c.saved, c.savedAt = c.position.CloneVT(), time.Now()
	batch := c.store.db.NewBatch()
	defer batch.Close()
	if err := putRecord(batch, scrubRecordKey, c.position); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// scrubTable verifies the checksum of every block, and reports whether it has reached a result.
func (c *scrubber) scrubTable(number uint64) bool {
	return c.scrubFile(tableKind.formatName(number), func(file *directFile) error {
		if _, err := c.store.engine.inventory.fingerprints.verifyTable(number, file); err != nil {
			return err
		}
		readable, err := sstable.NewSimpleReadable(file)
		if err != nil {
			return err
		}
		options := c.store.engine.options.Clone()
		options.EnsureDefaults()
		reader, err := sstable.NewReader(c.store.ctx, readable, options.MakeReaderOptions())
		if err != nil {
			return err
		}
		return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
	})
}

func (c *scrubber) scrubAppendedFile(appended *appendedFile) {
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

// scrubFile records the damage that verify finds. The monitor ignores a file that Pebble has deleted meanwhile.
func (c *scrubber) scrubFile(name string, verify func(*directFile) error) (hasResult bool) {
	e := c.store.engine
	file, err := e.fs.Open(e.getPath(pebbleDirectory, name))
	if err == nil {
		setFileFlags(file, unix.O_DIRECT)
		err = verify(&directFile{File: file, scrubber: c})
		_ = file.Close() // It was only read.
	}
	switch class := diskerror.ClassifyError(err); {
	case errors.Is(c.store.ctx.Err(), context.Canceled):
		return false
	case class == diskerror.Damage:
		e.damage.addFile(name, err)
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

// directFile reads a file in aligned windows, at the scrubber's rate.
type directFile struct {
	vfs.File
	scrubber *scrubber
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
	c := f.scrubber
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
	return c.pacer.waitForRateLimit(c.store.ctx, count, c.rate)
}

// Close leaves the file to scrubFile, because a table's reader closes it only if it could be created.
func (*directFile) Close() error { return nil }

// listTables returns the live tables by the number of their file. An excision leaves several for one file.
func (e *engine) listTables() (map[uint64][]pebble.SSTableInfo, error) {
	levels, err := e.db.SSTables()
	tables := map[uint64][]pebble.SSTableInfo{}
	for _, table := range slices.Concat(levels...) {
		tables[uint64(table.BackingSSTNum)] = append(tables[uint64(table.BackingSSTNum)], table)
	}
	return tables, err
}

// checkAppendedFileNames finds a MANIFEST or a WAL whose appends no longer reach the directory.
func (e *engine) checkAppendedFileNames() {
	for _, appended := range []*appendedFile{e.inventory.manifest.Load(), e.inventory.wal.Load()} {
		if appended == nil {
			continue
		}
		info, err := e.fs.Stat(e.getPath(pebbleDirectory, appended.name))
		if err == nil && getInode(info) != appended.inode {
			err = errors.New("another file has replaced it")
		}
		if diskerror.IsDamage(err) {
			e.damage.addFile(appended.name, err)
		}
	}
}

// checkTableSizes records truncated tables as damaged. A missing one is errCorrupt: Pebble cannot list its bounds.
func (e *engine) checkTableSizes() error {
	tables, err := e.listTables()
	for number, parts := range tables {
		name := tableKind.formatName(number)
		info, err := e.fs.Stat(e.getPath(pebbleDirectory, name))
		if err == nil && !parts[0].Virtual && uint64(info.Size()) != parts[0].Size {
			err = fmt.Errorf("the file has %d bytes, expected %d", info.Size(), parts[0].Size)
		}
		if diskerror.IsDamage(err) {
			e.damage.addFile(name, err)
		}
	}
	return classifyOpenError(err)
}
