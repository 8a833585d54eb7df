package main

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPathWithoutSurroundingSpaceIsParsedWithoutDiskAccess(t *testing.T) {
	t.Cleanup(func() { statPath = os.Lstat })
	statPath = func(path string) (os.FileInfo, error) {
		t.Errorf("lstat of %q would block on a hung disk", path)
		return nil, os.ErrNotExist
	}
	path, err := parsePath("/mnt/disk/data")
	require.NoError(t, err)
	require.Equal(t, "/mnt/disk/data", path)
}

func TestHungCloseIsAbandonedOnlyAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closeSlowly := func() error { time.Sleep(storageCloseTimeout - time.Second); return os.ErrClosed }
		require.ErrorIs(t, closeWithTimeout(closeSlowly, 0), os.ErrClosed)
		require.ErrorIs(t, closeWithTimeout(closeSlowly, storageCloseTimeout), os.ErrClosed)
		blockClose := func() error { <-t.Context().Done(); return nil }
		require.ErrorContains(t, closeWithTimeout(blockClose, storageCloseTimeout), "did not close within 45s")
	})
}
