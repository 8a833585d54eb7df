package engine

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/replica/engine/enginetest"
)

func TestOnlyWALFilesAreFilledAheadWithZeros(t *testing.T) {
	fileSystem := zeroFillingFS{vfs.Default}
	directory := t.TempDir()
	writeRecords := func(file vfs.File, err error) (expected []byte) {
		require.NoError(t, err)
		for index, size := range append(slices.Repeat([]int{1, 5000, maxFilledSyncSize - 1}, 50), walFillSize-1, 3*walFillSize, 7, 7) {
			record := bytes.Repeat([]byte{byte(1 + index)}, size)
			expected = append(expected, record...)
			_, err := file.Write(record)
			require.NoError(t, errors.Join(err, file.SyncData()))
		}
		require.NoError(t, file.Close())
		return expected
	}
	expected := writeRecords(fileSystem.Create(directory+"/table", vfs.WriteCategoryUnspecified))
	require.True(t, bytes.Equal(expected, enginetest.ReadFile(t, fileSystem, directory+"/table")))

	writeRecords(fileSystem.Create(directory+"/first", walCategory))
	filled := enginetest.ReadFile(t, fileSystem, directory+"/first")
	require.Greater(t, len(filled), len(expected))
	require.True(t, bytes.Equal(expected, bytes.TrimRight(filled, "\x00")))

	writeRecords(fileSystem.ReuseForWrite(directory+"/first", directory+"/second", walCategory))
	require.True(t, bytes.Equal(filled, enginetest.ReadFile(t, fileSystem, directory+"/second")), "a recycled file that is long enough does not grow")
}

func TestWALWithLargeSyncsIsNotFilled(t *testing.T) {
	fileSystem, name := zeroFillingFS{vfs.Default}, t.TempDir()+"/wal"
	file, err := fileSystem.Create(name, walCategory)
	require.NoError(t, err)
	defer file.Close()
	var expected []byte
	// Only a small sync that follows a small one is filled.
	for index, size := range []int{maxFilledSyncSize, 10, 2 * maxFilledSyncSize, 10, 10} {
		record := bytes.Repeat([]byte{byte(1 + index)}, size)
		expected = append(expected, record...)
		_, err := file.Write(record)
		require.NoError(t, errors.Join(err, file.SyncData()))
		content := enginetest.ReadFile(t, fileSystem, name)
		require.True(t, bytes.Equal(expected, bytes.TrimRight(content, "\x00")))
		require.Equal(t, index == 4, len(content) > len(expected), "record %d", index)
	}
}

func TestWALsAfterAStartAllocateLittleMoreThanTheirRecords(t *testing.T) {
	const recordCount, recordSize = 64, 64 << 10
	directory := t.TempDir()
	e, err := LockDirectory(Options{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler)}, func(err error) { t.Error(err) })
	require.NoError(t, err)
	require.NoError(t, e.OpenDatabase())
	defer func() { require.NoError(t, e.Close()) }()
	for index := range byte(recordCount) {
		require.NoError(t, e.DB.Set([]byte{'k', index}, make([]byte, recordSize), pebble.Sync))
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.log"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 1)
	var allocatedSize int64
	for _, path := range paths {
		var info syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &info))
		allocatedSize += 512 * info.Blocks
	}
	require.Less(t, allocatedSize, int64(memTableSize))
}
