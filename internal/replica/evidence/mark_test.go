package evidence

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeTmpfsDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "rangestore-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func openTestPage(t testing.TB, directory string, storeID uint64) *Page {
	page, err := OpenPage(directory, storeID)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, page.Close()) })
	return page
}

func TestMarkOutlivesItsMappingButNotTheKernel(t *testing.T) {
	directory, mark := makeTmpfsDirectory(t), Mark{BootID: 7, Number: 2, Sequence: 99}
	page := openTestPage(t, directory, 1)
	require.Zero(t, page.ReadMark())
	page.WriteMark(mark)
	require.NoError(t, page.Close())
	page = openTestPage(t, directory, 1)
	require.Equal(t, mark, page.ReadMark())
	require.Zero(t, openTestPage(t, directory, 2).ReadMark())

	page.words.kernelBootID.Add(1)
	require.NoError(t, page.Close())
	require.Zero(t, openTestPage(t, directory, 1).ReadMark())
}

// Two writers could leave the boot ID of one with the lower sequence of the other.
func TestCopyOfARunningStoreGetsNoPage(t *testing.T) {
	directory := makeTmpfsDirectory(t)
	openTestPage(t, directory, 1)
	_, err := OpenPage(directory, 1)
	require.ErrorContains(t, err, "a copy of the store")
}

func TestPageIsRefusedOutsideATmpfsAndBehindALink(t *testing.T) {
	_, err := OpenPage("/proc", 1)
	require.ErrorContains(t, err, "not on a tmpfs")

	directory := makeTmpfsDirectory(t)
	require.NoError(t, os.Symlink(filepath.Join(directory, "target"), filepath.Join(directory, "rangestore-0000000000000001.mark")))
	_, err = OpenPage(directory, 1)
	require.Error(t, err)
	require.NoFileExists(t, filepath.Join(directory, "target"))
}

func BenchmarkWriteMark(b *testing.B) {
	page := openTestPage(b, makeTmpfsDirectory(b), 1)
	for sequence := uint64(0); b.Loop(); sequence++ {
		page.WriteMark(Mark{BootID: 1, Number: 1, Sequence: sequence})
	}
}
