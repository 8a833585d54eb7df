// Package enginetest lets tests damage and fill the file system of an engine.
package enginetest

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// ReadFile returns the content of the file at path.
func ReadFile(t *testing.T, disk vfs.FS, path string) []byte {
	file, err := disk.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// WriteFile creates or replaces the file at path, without a sync.
func WriteFile(t *testing.T, disk vfs.FS, path string, content []byte) {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, errors.Join(err, file.Close()))
}

// FlipBit changes the file in place, so that its open descriptors see the change.
func FlipBit(t *testing.T, disk vfs.FS, path string, offset int) {
	content := ReadFile(t, disk, path)
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

// UsageFS reports a disk of 100 GiB.
type UsageFS struct {
	vfs.FS
	AvailableBytes uint64
}

// GetDiskUsage implements vfs.FS.
func (f UsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.AvailableBytes, UsedBytes: 100<<30 - f.AvailableBytes, TotalBytes: 100 << 30}, nil
}
