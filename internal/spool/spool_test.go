package spool

import (
	"bytes"
	"io"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
)

func createFilledFile(t *testing.T, spool *Spool) (*File, []byte) {
	content := bytes.Repeat([]byte("readable text "), 50_000)
	file, err := spool.CreateFile(admission.Owner{})
	require.NoError(t, err)
	require.NoError(t, file.AppendBytes(content[:BlockSize]))
	for step := range slices.Chunk(content[BlockSize:], (blocksPerTransfer+1)*BlockSize) {
		require.NoError(t, file.AppendBytes(step))
	}
	return file, content
}

func TestFileHasNoNameAndNoPlaintext(t *testing.T) {
	directory := t.TempDir()
	spool := New([]string{directory + "/missing", directory}, nil)
	file, content := createFilledFile(t, spool)
	names, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, names)
	stored, err := io.ReadAll(file.file)
	require.NoError(t, err)
	require.Greater(t, len(stored), len(content))
	require.False(t, bytes.Contains(stored, []byte("readable")))

	actual := make([]byte, len(content))
	require.NoError(t, file.ReadBytes(actual))
	require.True(t, bytes.Equal(content, actual))
	require.EqualValues(t, len(content), spool.GetSize())
	file.Close()
	require.Zero(t, spool.GetSize())
}

func TestDamagedFileIsNotRead(t *testing.T) {
	for name, damage := range map[string]func(*File) error{
		"truncated": func(f *File) error { return f.file.Truncate(100_000) },
		"block in another position": func(f *File) error {
			block := make([]byte, f.getStoredSize(BlockSize))
			_, _ = f.file.ReadAt(block, 0)
			_, err := f.file.WriteAt(block, int64(len(block)))
			return err
		},
	} {
		file, content := createFilledFile(t, New([]string{t.TempDir()}, nil))
		require.NoError(t, damage(file))
		require.Error(t, file.ReadBytes(content), name)
		file.Close()
	}
}

func TestSpaceIsChargedAsItFillsAndSharedByTenant(t *testing.T) {
	const capacity = 256 * BlockSize
	spool, block := New([]string{t.TempDir()}, nil), make([]byte, BlockSize)
	spool.directories[0].getFreeSize = func(string) (int64, error) { return capacity - spool.GetSize(), nil }
	var files []*File
	for {
		file, err := spool.CreateFile(admission.MakeOwner("many", strconv.Itoa(len(files))))
		if err != nil {
			require.ErrorIs(t, err, errShareExceeded)
			break
		}
		defer file.Close()
		require.NoError(t, file.AppendBytes(block))
		files = append(files, file)
	}
	require.InDelta(t, 256*2/3, len(files), 1)
	for files[0].AppendBytes(block) == nil {
		require.Less(t, spool.GetSize(), int64(capacity))
	}
	require.Greater(t, spool.GetSize(), int64(capacity*9/10), "a file that has begun may grow further")

	other, err := spool.CreateFile(admission.MakeOwner("other", "bucket"))
	require.NoError(t, err)
	defer other.Close()
	require.NoError(t, other.AppendBytes(block))
	require.ErrorIs(t, other.AppendBytes(make([]byte, capacity/10)), errShareExceeded)
}

func TestFileSystemAtItsReserveGetsNoFile(t *testing.T) {
	spool := New([]string{t.TempDir()}, nil)
	spool.directories[0].getFreeSize = func(string) (int64, error) { return -1, nil }
	_, err := spool.CreateFile(admission.Owner{})
	require.ErrorContains(t, err, "has room for 0 bytes")
}

// hangWrites occupies every write slot of d with an operation that does not return until resume is called.
func hangWrites(d *directory) (resume func()) {
	resumed := make(chan struct{})
	for range maxOperationCount {
		go func() { _ = d.runOperation(d.writes, func() error { <-resumed; return nil }, func() {}) }()
	}
	synctest.Wait()
	return func() {
		close(resumed)
		synctest.Wait()
	}
}

func TestHungDirectoryIsSkippedUntilItResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stalls := make(chan error, maxOperationCount)
		spool := New([]string{t.TempDir(), t.TempDir()}, func(err error) { stalls <- err })
		file, content := createFilledFile(t, spool)
		resume, start := hangWrites(spool.directories[0]), time.Now()
		require.ErrorIs(t, file.AppendBytes(content[:BlockSize]), errStalled)
		require.ErrorContains(t, <-stalls, spool.directories[0].path)

		actual := make([]byte, len(content))
		require.NoError(t, file.ReadBytes(actual))
		require.True(t, bytes.Equal(content, actual))
		file.Close()
		second, _ := createFilledFile(t, spool)
		second.Close()
		require.Same(t, spool.directories[1], second.directory)
		require.Equal(t, writeTimeout, time.Since(start))

		resume()
		require.ErrorIs(t, file.file.Close(), os.ErrClosed)
		third, _ := createFilledFile(t, spool)
		third.Close()
		require.Same(t, spool.directories[0], third.directory)
		require.Empty(t, stalls)
		require.Zero(t, spool.GetSize())
	})
}

func TestOverdueOperationKeepsItsBufferUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, resumed, released := newDirectory("hung", func(error) {}), make(chan struct{}), make(chan struct{}, 1)
		err := d.runOperation(d.reads, func() error { <-resumed; return nil }, func() { released <- struct{}{} })
		require.ErrorIs(t, err, errStalled)
		synctest.Wait()
		require.Empty(t, released)
		close(resumed)
		<-released
	})
}
