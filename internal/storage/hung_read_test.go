package storage_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// hangMemberFiles blocks every hungOperation on a member file until the test ends, and counts the blocked calls.
func hangMemberFiles(t *testing.T, fileSystem *volumefile.MemoryFS, hungOperation volumefile.Operation) *atomic.Int64 {
	hungCount := &atomic.Int64{}
	fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation == hungOperation && strings.HasSuffix(path, ".member") {
			hungCount.Add(1)
			<-t.Context().Done()
		}
		return nil
	})
	return hungCount
}

// A repair lists every member on a working disk, and fails as a whole if one listing times out.
func TestHungReadFailsItsDisk(t *testing.T) {
	t.Parallel()
	const stallTimeout = 3 * time.Second
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, StallTimeout: stallTimeout, ProbeInterval: time.Hour})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 5000, false))
	hungCount := hangMemberFiles(t, fileSystem, volumefile.OperationRead)
	go func() { _ = readShard(t, node, member, 1, 5000) }()
	waitUntil(t, func() bool { return hungCount.Load() > 0 })
	waitUntil(t, func() bool { return node.Service.ListDisks()[0].IsFailed })
}
