package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

const testPebblePath = "/store/pebble/"

func listFiles(t *testing.T, disk vfs.FS, pattern string) []string {
	names, err := disk.List(testPebblePath)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) })
}

// copyDisk is a killed process's view: it keeps unsynced data.
func copyDisk(disk *crashfs.FS) *crashfs.FS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
}

// sequenceWriter writes consecutively numbered keys, so that a gap is visible.
type sequenceWriter struct {
	t     *testing.T
	count int
}

func (w *sequenceWriter) writeKeys(db *pebble.DB, count int) {
	for range count {
		require.NoError(w.t, db.Set(fmt.Appendf(nil, "key-%06d", w.count), make([]byte, 40), pebble.NoSync))
		w.count++
	}
	require.NoError(w.t, db.LogData(nil, pebble.Sync))
}

// countKeys opens disk and fails the test if its keys have a gap. It returns damage as an error.
func countKeys(t *testing.T, disk vfs.FS) (count int, err error) {
	e, err := openTestEngine(disk, func(error) {})
	if err == nil {
		err = ScanRecords(e.DB, nil, nil, func(key, _ []byte) error {
			require.Equal(t, fmt.Sprintf("key-%06d", count), string(key), "the keys have a gap")
			count++
			return nil
		})
	}
	if e != nil {
		require.NoError(t, e.Close())
	}
	return count, err
}

// buildImages returns copies of one store: after a flush, after a restart, with one unflushed WAL, and with three.
func buildImages(t *testing.T) (images []*crashfs.FS) {
	var flushGate sync.RWMutex
	disk, writer := crashfs.NewFS(), &sequenceWriter{t: t}
	gated := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			flushGate.RLock()
			defer flushGate.RUnlock()
		}
		return nil
	}))
	e, err := openTestEngine(gated, func(err error) { t.Error(err) })
	require.NoError(t, err)
	writer.writeKeys(e.DB, 1500)
	require.NoError(t, e.DB.Flush())
	writer.writeKeys(e.DB, 1500)
	require.NoError(t, e.Close())
	images = append(images, copyDisk(disk))

	e, err = openTestEngine(gated, func(err error) { t.Error(err) })
	require.NoError(t, err)
	writer.writeKeys(e.DB, 1500)
	images = append(images, copyDisk(disk))
	require.NoError(t, e.DB.Flush())
	writer.writeKeys(e.DB, 1500)
	images = append(images, copyDisk(disk))

	flushGate.Lock()
	for range 2 {
		_, err := e.DB.AsyncFlush()
		require.NoError(t, err)
		writer.writeKeys(e.DB, 1500)
	}
	images = append(images, copyDisk(disk))
	flushGate.Unlock()
	require.NoError(t, e.Close())
	return images
}

// listDamages returns damaged forms of content. nil stands for a deleted file.
func listDamages(content []byte, older [][]byte) map[string][]byte {
	damages := map[string][]byte{"deleted": nil, "emptied": {}, "zeroed": make([]byte, len(content))}
	// A WAL may end in zeros.
	size := len(strings.TrimRight(string(content), "\x00"))
	for _, offset := range []int{0, size / 3, size / 65536 * 32768, size - 12, size - 10} {
		if offset >= 0 && offset < size {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1
			damages[fmt.Sprint("flipped at ", offset)], damages[fmt.Sprint("truncated at ", offset)] = flipped, content[:offset]
		}
	}
	for index, previous := range older {
		damages[fmt.Sprint("older copy ", index)] = previous
	}
	return damages
}

// Without an inventory the directory is as format 1 left it.
func TestDamagedFileIsDetectedOrLeavesNoGap(t *testing.T) {
	images := buildImages(t)
	for index, image := range images {
		for _, hasInventory := range []bool{true, false} {
			t.Run(fmt.Sprintf("image %d, inventory %v", index, hasInventory), func(t *testing.T) {
				t.Parallel()
				image := copyDisk(image)
				if !hasInventory {
					require.NoError(t, image.RemoveAll(testPebblePath+inventoryName))
				}
				expectedCount, err := countKeys(t, copyDisk(image))
				require.NoError(t, err)
				for _, name := range listFiles(t, image, "") {
					checkFileDamages(t, image, images[:index], name, expectedCount, hasInventory)
				}
			})
		}
	}
}

func checkFileDamages(t *testing.T, image *crashfs.FS, olderImages []*crashfs.FS, name string, expectedCount int, hasInventory bool) {
	var older [][]byte
	for _, olderImage := range olderImages {
		if slices.Contains(listFiles(t, olderImage, ""), name) {
			older = append(older, enginetest.ReadFile(t, olderImage, testPebblePath+name))
		}
	}
	isLastWAL := name == slices.Max(listFiles(t, image, ".log"))
	for description, content := range listDamages(enginetest.ReadFile(t, image, testPebblePath+name), older) {
		t.Run(name+" "+description, func(t *testing.T) {
			disk := copyDisk(image)
			if require.NoError(t, disk.Remove(testPebblePath+name)); content != nil {
				enginetest.WriteFile(t, disk, testPebblePath+name, content)
			}
			if count, err := countKeys(t, disk); err != nil {
				require.True(t, IsCorruption(err), err)
			} else if hasInventory && (!isLastWAL || content == nil) {
				require.Equal(t, expectedCount, count)
			}
		})
	}
}

// Pebble keeps the previous MANIFEST, so an older copy of the marker names a valid file.
func TestOlderManifestMarkerIsDetected(t *testing.T) {
	images := buildImages(t)
	disk := images[1]
	require.NoError(t, disk.Remove(testPebblePath+listFiles(t, disk, "marker.manifest")[0]))
	enginetest.WriteFile(t, disk, testPebblePath+listFiles(t, images[0], "marker.manifest")[0], nil)
	_, err := countKeys(t, disk)
	require.ErrorIs(t, err, ErrCorrupt)
}

// The tables differ only in one key, so each block of one is valid at the same offset of the other.
func TestTableWithTheContentOfAnotherIsDamage(t *testing.T) {
	for _, isOpen := range []bool{true, false} {
		disk := crashfs.NewFS()
		e, err := openTestEngine(disk, func(err error) { t.Error(err) })
		require.NoError(t, err)
		var contents [][]byte
		for index := range 2 {
			require.NoError(t, errors.Join(e.DB.Set(fmt.Appendf(nil, "key-%06d", index), nil, nil), e.DB.Flush()))
			contents = append(contents, enginetest.ReadFile(t, disk, testPebblePath+slices.Max(listFiles(t, disk, ".sst"))))
		}
		require.Len(t, contents[0], len(contents[1]))
		path := testPebblePath + slices.Max(listFiles(t, disk, ".sst"))
		table, err := e.checkedFS.Open(path)
		require.NoError(t, errors.Join(err, e.Close()))

		file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(contents[0])
		require.NoError(t, errors.Join(err, file.Close()))
		if isOpen {
			_, err = table.ReadAt(make([]byte, 1), 0)
		} else {
			_, err = countKeys(t, disk)
		}
		require.True(t, IsCorruption(err), err)
		require.NoError(t, table.Close())
	}
}

func TestFailedReadAtOpenIsDamageUnlessItsCauseIsHarmless(t *testing.T) {
	image := buildImages(t)[2]
	for _, code := range []syscall.Errno{syscall.EIO, syscall.ENODATA, syscall.EBADMSG, syscall.EMFILE, syscall.ENOMEM, syscall.EACCES} {
		for _, pattern := range []string{"MANIFEST", "OPTIONS", inventoryName, ".log", ".sst"} {
			_, err := countKeys(t, errorfs.Wrap(copyDisk(image), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) && strings.Contains(operation.Path, pattern) {
					return &fs.PathError{Op: "read", Path: operation.Path, Err: code}
				}
				return nil
			})))
			require.Error(t, err)
			require.Equal(t, code == syscall.EIO || code == syscall.ENODATA || code == syscall.EBADMSG, IsCorruption(err), "%s: %v", pattern, err)
		}
	}
}

// The disk is copied before every write of a store's creation, flushes, ingestions and restarts, with none,
// some or all of the unsynced data. Some copies are then interrupted again while they open.
func TestCrashIsNeverMistakenForDamage(t *testing.T) {
	t.Parallel()
	type crashImage struct {
		disk        *crashfs.FS
		syncedCount int
	}
	var mutex sync.Mutex
	var images []crashImage
	var syncedCount atomic.Int64
	random := rand.New(rand.NewPCG(1, 0))
	recordCrashes := func(disk *crashfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWriteAt {
				mutex.Lock()
				defer mutex.Unlock()
				count, percent := int(syncedCount.Load()), []int{0, 50, 100}[random.IntN(3)]
				images = append(images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), count})
			}
			return nil
		}))
	}
	disk, writer := recordCrashes(crashfs.NewFS()), &sequenceWriter{t: t}
	for _, flushCount := range []int{0, 3, 0, 2} {
		e, err := openTestEngine(disk, func(err error) { t.Error(err) })
		require.NoError(t, err)
		for index := range flushCount {
			writer.writeKeys(e.DB, 10)
			syncedCount.Store(int64(writer.count))
			// Every second ingestion overlaps the memtable.
			start := fmt.Appendf(nil, "key-%06d", writer.count-index%2)
			tables := NewTableWriter(e, "test", []pebble.KeyRange{{Start: start, End: []byte("z")}})
			require.NoError(t, errors.Join(tables.PutRecord(start, nil), tables.FinishBounds(), tables.IngestTables()))
			writer.count += 1 - index%2
			writer.writeKeys(e.DB, 10)
			require.NoError(t, e.DB.Flush())
		}
		require.NoError(t, e.Close())
	}
	for index, image := range slices.Clone(images) {
		if syncedCount.Store(int64(image.syncedCount)); index%16 == 0 {
			_, err := countKeys(t, recordCrashes(copyDisk(image.disk)))
			require.NoError(t, err)
		}
	}
	// Opening all images takes about 100 s of CPU time under the race detector.
	const shardCount = 3
	for shardIndex := range shardCount {
		t.Run(fmt.Sprintf("shard=%d", shardIndex), func(t *testing.T) {
			t.Parallel()
			for index := shardIndex; index < len(images); index += shardCount {
				image := images[index]
				if index%2 == 0 {
					require.NoError(t, image.disk.RemoveAll(testPebblePath+inventoryName))
				}
				count, err := countKeys(t, image.disk)
				require.NoError(t, err, "image %d", index)
				require.GreaterOrEqual(t, count, image.syncedCount)
			}
		})
	}
}

// Each WAL has far fewer keys than an ingestion can take sequence numbers.
func TestLossOfAShortWALIsDetectedWithoutACurrentInventory(t *testing.T) {
	storeRecordKey := []byte{1}
	for _, hasFlushed := range []bool{false, true} {
		var flushGate sync.RWMutex
		disk, writer := crashfs.NewFS(), &sequenceWriter{t: t}
		gated := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				flushGate.RLock()
				defer flushGate.RUnlock()
			}
			return nil
		}))
		e, err := openTestEngine(gated, func(err error) { t.Error(err) })
		require.NoError(t, err)
		olderInventory := enginetest.ReadFile(t, disk, testPebblePath+inventoryName)
		require.NoError(t, errors.Join(e.DB.Set(storeRecordKey, []byte{1 << 3, FormatVersion}, nil), e.Close()))
		e, err = openTestEngine(gated, func(err error) { t.Error(err) })
		require.NoError(t, err)
		if writer.writeKeys(e.DB, 1); hasFlushed {
			require.NoError(t, e.DB.Flush())
		}
		flushGate.Lock()
		for range 2 {
			writer.writeKeys(e.DB, 1)
			_, err := e.DB.AsyncFlush()
			require.NoError(t, err)
		}
		writer.writeKeys(e.DB, 1)
		image := copyDisk(disk)
		flushGate.Unlock()
		require.NoError(t, e.Close())

		names := listFiles(t, image, ".log")
		for _, inventory := range [][]byte{nil, olderInventory} {
			for _, missing := range []string{"", names[len(names)-3], names[len(names)-2]} {
				damaged := copyDisk(image)
				if require.NoError(t, damaged.Remove(testPebblePath+inventoryName)); inventory != nil {
					enginetest.WriteFile(t, damaged, testPebblePath+inventoryName, inventory)
				}
				if missing != "" {
					require.NoError(t, damaged.Remove(testPebblePath+missing))
				}
				e, err := openTestEngine(damaged, func(error) {})
				if err == nil {
					_, err = e.LoadStoreRecord(storeRecordKey)
				}
				require.Equal(t, missing != "", IsCorruption(err), "flushed %v, missing %q: %v", hasFlushed, missing, err)
				require.NoError(t, e.Close())
			}
		}
	}
}
