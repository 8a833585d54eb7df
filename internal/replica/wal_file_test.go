package replica

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func readWholeFile(t *testing.T, fileSystem vfs.FS, name string) []byte {
	file, err := fileSystem.Open(name)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

func TestOnlyWALFilesAreFilledAheadWithZeros(t *testing.T) {
	fileSystem := zeroFillingFS{vfs.Default}
	directory := t.TempDir()
	writeRecords := func(file vfs.File, err error) (expected []byte) {
		require.NoError(t, err)
		for index, size := range []int{1, 5000, walFillSize - 1, 3 * walFillSize, 7} {
			record := bytes.Repeat([]byte{byte(1 + index)}, size)
			expected = append(expected, record...)
			_, err := file.Write(record)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
		return expected
	}
	expected := writeRecords(fileSystem.Create(directory+"/table", vfs.WriteCategoryUnspecified))
	require.True(t, bytes.Equal(expected, readWholeFile(t, fileSystem, directory+"/table")))

	writeRecords(fileSystem.Create(directory+"/first", walCategory))
	filled := readWholeFile(t, fileSystem, directory+"/first")
	require.Greater(t, len(filled), len(expected))
	require.True(t, bytes.Equal(expected, bytes.TrimRight(filled, "\x00")))

	writeRecords(fileSystem.ReuseForWrite(directory+"/first", directory+"/second", walCategory))
	require.True(t, bytes.Equal(filled, readWholeFile(t, fileSystem, directory+"/second")), "a recycled file that is long enough does not grow")
}
