package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/atomicfile"
	"github.com/rangestore/rangestore/internal/diskerror"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	// FormatVersion covers the local records, the log entries and the directory layout.
	FormatVersion = 2
	pebbleFormat  = pebble.FormatTableFormatV6

	// PebbleDirectory holds the files of Pebble, and the inventory.
	PebbleDirectory = "pebble"
	// SnapshotDirectory holds staged tables and temporary instances. OpenDatabase empties it.
	SnapshotDirectory = "snapshots"
	// corruptionMarker, inside PebbleDirectory, makes the next Open set that directory aside.
	corruptionMarker = "CORRUPT"
	quarantinePrefix = "corrupt-"

	// corruptionRetryDelay slows Pebble's background jobs, which repeat a failed read without a delay.
	corruptionRetryDelay = 5 * time.Millisecond

	memTableSize = 64 << 20
)

// ErrCorrupt is wrapped by the errors for damage that this package or its caller has found.
var ErrCorrupt = errors.New("store is corrupt")

// Options configure an Engine.
type Options struct {
	Directory string
	FS        vfs.FS
	// CacheSize is the size of the block cache in bytes.
	CacheSize int64
	Logger    *slog.Logger
}

// Engine is a store's Pebble instance and directory.
type Engine struct {
	// DB is nil until OpenDatabase.
	DB     *pebble.DB
	FS     vfs.FS
	Damage DamagedFiles
	Reads  ReadMonitor

	options   *pebble.Options
	directory string
	lock      io.Closer

	checkedFS     checkedFS
	compactionFS  compactionFS
	inventory     inventory
	failures      fileFailures
	failedPaths   failedPaths
	damagedBlocks damagedBlocks
	isOpen        atomic.Bool
	// isPurgingWALs keeps the content of obsolete WALs out of new ones.
	isPurgingWALs atomic.Bool
	// mayHaveGap is set by OpenDatabase if neither the inventory nor the sequence numbers prove that no WAL is missing.
	mayHaveGap bool

	writeStallCount atomic.Int64

	fail func(error)
	// halted is closed by haltEngine, after it has set haltCause.
	halted    chan struct{}
	haltCause error
	haltOnce  sync.Once
}

// pebbleLogger adapts slog to Pebble.
type pebbleLogger struct {
	logger *slog.Logger
	halt   func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble would continue as if the failed write had succeeded.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if err, isError := argument.(error); isError && diskerror.IsOutOfSpace(err) {
			l.halt(err)
		}
	}
	l.halt(fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...)))
}

// LockDirectory creates and locks the directory. It does not open Pebble. fail receives each error that must stop the store.
func LockDirectory(options Options, fail func(error)) (*Engine, error) {
	e := &Engine{directory: options.Directory, fail: fail, halted: make(chan struct{})}
	e.FS = &observedFS{options.FS, e.failedPaths.recordError, &e.Reads}
	if err := e.FS.MkdirAll(e.directory, 0o700); err != nil {
		return nil, e.explainFailure(err)
	}
	var err error
	if e.lock, err = e.FS.Lock(e.GetPath("LOCK")); diskerror.IsOutOfSpace(err) {
		return nil, e.explainFailure(err)
	} else if err != nil {
		return nil, fmt.Errorf("lock directory (is another node using it?): %w", err)
	}
	e.inventory.engine, e.checkedFS, e.Damage.Wakeup = e, checkedFS{zeroFillingFS{e.FS}, &e.inventory}, wakeup.NewSignal()
	e.compactionFS.FS, e.compactionFS.getL0Fill = e.checkedFS, e.getL0Fill
	e.options = &pebble.Options{
		FS:     &haltingFS{&observedFS{&e.compactionFS, e.observeError, &e.Reads}, e.haltOnError},
		Logger: pebbleLogger{options.Logger, e.haltEngine},
		// Pebble charges memtables to the cache: normally the active one and one recycled.
		CacheSize:                   options.CacheSize + 2*memTableSize,
		MemTableSize:                memTableSize,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       8, // Pebble counts a sublevel twice; see journal/decisions/main-job-over-time.md.
		L0StopWritesThreshold:       200,
		MaxOpenFiles:                16384,
		// Every new iterator pays for the range tombstones in the memtable.
		FlushDelayDeleteRange:      10 * time.Second,
		CompactionConcurrencyRange: func() (int, int) { return 1, min(6, max(2, runtime.GOMAXPROCS(0))) },
		EventListener:              e.newEventListener(options.Logger),
	}
	// Every read pays for each L0 sublevel. By default a second compaction starts only at 10 of them,
	// so that sustained writes settle above that; see journal/decisions/listing-at-scale.md.
	// On few processors, concurrent compactions delay requests more than sublevels do; see journal/decisions/metadata-cost-of-a-part.md.
	processorCount := min(max(runtime.GOMAXPROCS(0), 4), 16)
	e.options.Experimental.L0CompactionConcurrency = max(2, 24/processorCount)
	e.options.Experimental.CompactionDebtConcurrency = 4 << 30 / uint64(processorCount)
	// A flush would have to read the tables under such an ingestion, and cannot give up.
	e.options.Experimental.DisableIngestAsFlushable = func() bool { return !e.Damage.IsEmpty() }
	SetTableOptions(e.options)
	return e, nil
}

func (e *Engine) newEventListener(logger *slog.Logger) *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) {
			if diskerror.IsOutOfSpace(err) {
				e.haltEngine(err)
			}
			e.failIfStalledForSpace()
			// The monitor logs each damaged file once.
			if isRepeated := (IsCorruption(err) || errors.Is(err, fs.ErrNotExist)) && !e.Damage.IsEmpty(); !isRepeated {
				logger.Error("pebble background error", "error", err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			e.damagedBlocks.recordFailure(e.FS.PathBase(info.Path), info.Details)
			e.Damage.AddFile(e.FS.PathBase(info.Path), info.Details)
			time.Sleep(corruptionRetryDelay)
		},
		FlushEnd: func(info pebble.FlushInfo) {
			switch {
			case !e.isOpen.Load() && (IsCorruption(info.Err) || diskerror.IsSystemError(info.Err)):
				e.haltEngine(info.Err) // pebble.Open would repeat the flush forever.
			case IsCorruption(info.Err):
				e.fail(fmt.Errorf("flush: %w", info.Err))
			}
		},
		CompactionEnd: func(info pebble.CompactionInfo) {
			if info.Err == nil && len(info.Output.Tables) > 0 {
				e.compactionFS.retryTime.Store(nil)
			}
		},
		WriteStallBegin: func(pebble.WriteStallBeginInfo) {
			e.writeStallCount.Add(1)
			e.compactionFS.hasFailedInStall.Store(false)
			e.compactionFS.isWriteStalled.Store(true)
		},
		WriteStallEnd:   func() { e.compactionFS.isWriteStalled.Store(false) },
		ManifestCreated: e.inventory.recordManifest,
		WALCreated:      e.inventory.recordWAL,
		WALDeleted:      func(info pebble.WALDeleteInfo) { e.inventory.forgetWAL(uint64(info.FileNum)) },
	}
}

// SetTableOptions sets the boundaries, sizes, filters and compression of a store's tables, which
// decide its size on disk.
func SetTableOptions(options *pebble.Options) {
	options.FormatMajorVersion = pebbleFormat
	options.Experimental.SpanPolicyFunc = endTableAtColumn
	// Every compaction of L0 rewrites the base level; see journal/decisions/part-log.md.
	options.LBaseMaxBytes, options.TargetFileSizes[0] = 64<<20, 8<<20
	for level := range options.Levels {
		options.Levels[level] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 128 << 10, FilterPolicy: bloom.FilterPolicy(10)}
		if level > 0 {
			options.TargetFileSizes[level] = min(128<<20, 2*options.TargetFileSizes[level-1])
		}
	}
	// Pebble's reads ignore the filters of the lowest level.
	lowest := &options.Levels[len(options.Levels)-1]
	lowest.BlockSize, lowest.FilterPolicy = 16<<10, pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionBalanced })
}

// endTableAtColumn keeps each table within one column or local prefix, so that the columns compact
// independently, and a short-lived Raft log entry is never rewritten together with records.
func endTableAtColumn(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	prefix := startKey[:min(1, len(startKey))]
	// Log entries and tokens are short-lived, and mostly digests.
	isShortLived := len(prefix) > 0 && (keys.Column(prefix[0]) < keys.FirstColumn || keys.Column(prefix[0]) == keys.ColumnToken)
	return pebble.SpanPolicy{PreferFastCompression: isShortLived}, keys.GetPrefixEnd(prefix), nil
}

// GetPath returns a path in Options.Directory.
func (e *Engine) GetPath(elements ...string) string {
	return e.FS.PathJoin(append([]string{e.directory}, elements...)...)
}

// OpenDatabase opens or creates the Pebble instance. Damage is reported as ErrCorrupt.
func (e *Engine) OpenDatabase() error {
	if err := e.FS.RemoveAll(e.GetPath(SnapshotDirectory)); err != nil {
		return err
	}
	if err := e.checkOpenSpace(); err != nil {
		return err
	}
	for _, name := range []string{SnapshotDirectory, PebbleDirectory} {
		if err := e.FS.MkdirAll(e.GetPath(name), 0o700); err != nil {
			return err
		}
	}
	if err := errors.Join(e.syncDirectory(e.directory), e.syncDirectory(e.FS.PathDir(e.directory))); err != nil {
		return err
	}
	path := e.GetPath(PebbleDirectory)
	names, err := e.checkedFS.List(path)
	if err != nil {
		return err
	}
	if slices.Contains(names, corruptionMarker) {
		return fmt.Errorf("%w: an earlier run detected a damaged file", ErrCorrupt)
	}
	description, err := pebble.Peek(path, e.checkedFS)
	switch {
	case err != nil && strings.Contains(err.Error(), "format major version"):
		return fmt.Errorf("another release wrote this store: %w", err)
	case err != nil:
		return classifyOpenError(err)
	case description.FormatMajorVersion > pebbleFormat:
		return fmt.Errorf("a newer release wrote this store: Pebble format %d, supported %d", description.FormatMajorVersion, pebbleFormat)
	case !description.Exists && slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }):
		return fmt.Errorf("%w: data files without a manifest", ErrCorrupt)
	}
	e.mayHaveGap = false
	expected, err := readInventory(e.checkedFS, path)
	switch {
	case err != nil:
	case description.Exists:
		err = e.checkGaps(e.FS.PathBase(description.ManifestFilename), names, expected)
	case expected != nil:
		err = fmt.Errorf("%w: an inventory without a manifest", ErrCorrupt)
	}
	if err == nil {
		err = e.inventory.resetRecord(expected, names)
	}
	if err != nil {
		return err
	}
	e.Damage.removeAllFiles()
	// Only with an inventory is a truncated table damage to that table, and not a sign of lost MANIFEST edits.
	e.options.DisableConsistencyCheck = expected != nil
	if e.DB, err = e.openPebble(path); err != nil {
		return err
	}
	e.isOpen.Store(true)
	return e.checkTableSizes()
}

// classifyOpenError treats every failure as damage, except those of the operating system. Pebble
// marks only some of its parse errors as corruption.
func classifyOpenError(err error) error {
	if err == nil || diskerror.IsSystemError(err) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// MarkCorrupt makes every later OpenDatabase of this directory return ErrCorrupt.
func (e *Engine) MarkCorrupt() error {
	file, err := e.FS.Create(e.GetPath(PebbleDirectory, corruptionMarker), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), e.syncDirectory(e.GetPath(PebbleDirectory)))
}

// AbandonDatabase follows a failed load.
func (e *Engine) AbandonDatabase() {
	if e.DB != nil {
		_ = e.DB.Close() // A damaged instance may fail to close.
		e.DB = nil
		e.isOpen.Store(false)
	}
}

// QuarantineDirectory renames the Pebble directory, so that OpenDatabase creates an empty one, and returns the new path.
func (e *Engine) QuarantineDirectory(now time.Time) (string, error) {
	path := e.GetPath(quarantinePrefix + now.UTC().Format("20060102T150405.000000"))
	return path, e.FS.Rename(e.GetPath(PebbleDirectory), path)
}

func (e *Engine) syncDirectory(path string) error {
	return atomicfile.PebbleFS{FS: e.FS}.SyncDirectory(path)
}

// LoadStoreRecord reads the record at key, and checks its format version. It returns nil for a store that has not been formatted.
func (e *Engine) LoadStoreRecord(key []byte) (*pb.StoreRecord, error) {
	record := &pb.StoreRecord{}
	isFound, err := GetRecord(e.DB, key, record)
	switch {
	case err != nil:
		return nil, err
	case record.FormatVersion > FormatVersion:
		return nil, fmt.Errorf("a newer release wrote this store: format version %d, supported %d", record.FormatVersion, FormatVersion)
	case record.FormatVersion == FormatVersion && e.mayHaveGap:
		return nil, fmt.Errorf("%w: %s is missing or outdated, and the WALs are not continuous", ErrCorrupt, inventoryName)
	case isFound:
		return record, nil
	}
	return nil, ScanRecords(e.DB, nil, nil, func(key, _ []byte) error {
		return fmt.Errorf("%w: record %x exists, but no store record", ErrCorrupt, key)
	})
}

// Close closes Pebble if it is open, and unlocks the directory.
func (e *Engine) Close() (err error) {
	if e.DB != nil {
		err = e.DB.Close()
	}
	return errors.Join(err, e.lock.Close())
}

// GetWriteStallCount returns how often Pebble has stalled writes.
func (e *Engine) GetWriteStallCount() int64 { return e.writeStallCount.Load() }
