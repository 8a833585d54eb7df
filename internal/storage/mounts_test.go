package storage_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/mountpoint"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
)

func TestDirectoryBelowItsRegisteredMountStaysUnformatted(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "disk")
	node := storagetest.Start(t, storage.Options{Directories: []string{directory}})
	position, err := mountpoint.GetPosition(directory)
	require.NoError(t, err)
	registered := []*pb.DiskReport{{Path: directory, MountPosition: &pb.MountPosition{Distance: int32(position.Distance), Depth: int32(position.Depth)}}}
	require.NoError(t, node.Service.CheckRegisteredMounts(registered), "an emptied disk is at the same position")

	registered[0].MountPosition.Distance = 0
	require.ErrorIs(t, node.Service.CheckRegisteredMounts(registered), mountpoint.ErrNotMounted)
	node.Stop(t)
	require.NoFileExists(t, filepath.Join(directory, "disk-identity"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		require.False(t, entry.IsDir(), entry.Name())
	}
}
