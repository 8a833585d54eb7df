package atomicfile

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestCrashKeepsTheLastCompleteReplacement(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	readAfterCrash := func() string {
		file, err := fileSystem.CrashClone(vfs.CrashCloneCfg{}).Open("/file")
		require.NoError(t, err)
		defer file.Close()
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		return string(content)
	}
	require.NoError(t, ReplacePebbleFile(fileSystem, "/file", []byte("first")))
	require.Equal(t, "first", readAfterCrash())

	err := ReplaceFile(PebbleFS{fileSystem}, "/file", func(file vfs.File) error {
		_, err := file.Write([]byte("incomplete"))
		require.NoError(t, err)
		return io.ErrShortWrite
	})
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.Equal(t, "first", readAfterCrash())

	require.NoError(t, ReplacePebbleFile(fileSystem, "/file", []byte("second")))
	require.Equal(t, "second", readAfterCrash())
}
