package storage_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

const testClusterID = 5

// mountFS is the real file system, on which a test decides whether a directory is a mount point.
type mountFS struct {
	volumefile.OSFS
	unmountedPaths sync.Map
	probeCount     atomic.Int64
}

func (m *mountFS) GetMountDistance(path string) (int, error) {
	m.probeCount.Add(1)
	if _, isUnmounted := m.unmountedPaths.Load(path); isUnmounted {
		return 2, nil
	}
	return 0, nil
}

// waitForProbes returns once a directory without a working disk has been examined several times.
func (m *mountFS) waitForProbes(t *testing.T) {
	start := m.probeCount.Load()
	waitUntil(t, func() bool { return m.probeCount.Load() > start+3 })
}

// startWithTwoDisks returns a node whose first disk has a member with shard 1.
func startWithTwoDisks(t *testing.T, fileSystem volumefile.FS) (*storagetest.Node, *pb.MemberID) {
	parent := t.TempDir()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, ProbeInterval: 10 * time.Millisecond, OpenTimeout: time.Second,
		StallTimeout: 5 * time.Second, Directories: []string{filepath.Join(parent, "first"), filepath.Join(parent, "second")}})
	require.NoError(t, node.Service.SetClusterID(testClusterID))
	node.Service.SetClusterKey([]byte("wrapped"))
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 10, false))
	return node, member
}

// removeDisk moves the first directory away, waits for its failure and returns its new path.
func removeDisk(t *testing.T, node *storagetest.Node) string {
	removed := filepath.Join(t.TempDir(), "removed")
	require.NoError(t, os.Rename(node.Options.Directories[0], removed))
	waitUntil(t, func() bool { return node.Service.ListDisks()[0].IsFailed })
	return removed
}

func waitForWorkingDisk(t *testing.T, node *storagetest.Node, index int) *pb.DiskReport {
	waitUntil(t, func() bool { return !node.Service.ListDisks()[index].IsFailed })
	return node.Service.ListDisks()[index]
}

func waitForFile(t *testing.T, directory, name string) {
	waitUntil(t, func() bool {
		_, err := os.Stat(filepath.Join(directory, name))
		return err == nil
	})
}

func TestEmptyDirectoryReplacesAFailedDisk(t *testing.T) {
	fileSystem := &mountFS{}
	node, former := startWithTwoDisks(t, fileSystem)
	directory := node.Options.Directories[0]
	removeDisk(t, node)
	fileSystem.waitForProbes(t)
	require.NoDirExists(t, directory)

	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NotEqual(t, former.DiskId, waitForWorkingDisk(t, node, 0).DiskId)
	require.ErrorIs(t, readShard(t, node, former, 1, 10), object.NoSuchDisk)
	member := node.OpenMember(t, 0, 2, 0, false)
	require.NoError(t, writeShard(t, node, member, 2, 10, false))
	waitForFile(t, directory, "cluster-key")

	node.Stop(t)
	node.Options.Directories = node.Options.Directories[:1]
	node = storagetest.Start(t, node.Options)
	require.EqualValues(t, testClusterID, node.Service.GetClusterID())
	require.NoError(t, readShard(t, node, member, 2, 10))
}

// The disk may be an old image, so nothing that was known about its earlier boot may apply to it.
func TestReturningDiskHasANewBoot(t *testing.T) {
	node, member := startWithTwoDisks(t, nil)
	require.NoError(t, os.Rename(removeDisk(t, node), node.Options.Directories[0]))
	report := waitForWorkingDisk(t, node, 0)
	require.Equal(t, member.DiskId, report.DiskId)
	require.NotEqual(t, node.Options.BootID, report.BootId)
	require.NoError(t, readShard(t, node, member, 1, 10))
	require.ErrorIs(t, writeShard(t, node, member, 2, 10, false), object.MemberSealed)
	listed, err := rpc.ListShards.Call(t.Context(), node.Client, node.Address, &pb.ListShardsRequest{Member: member})
	require.NoError(t, err)
	require.True(t, listed.BootId == report.BootId && !listed.HasFullHistory)
	delayed := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: 2}, BootId: node.Options.BootID}
	_, err = rpc.OpenMember.Call(t.Context(), node.Client, node.Address, delayed)
	require.ErrorIs(t, err, object.MemberSealed)
}

func TestDiskReturnsInAnotherDirectory(t *testing.T) {
	node, member := startWithTwoDisks(t, nil)
	second := node.Options.Directories[1]
	require.NoError(t, os.Rename(second, second+".removed"))
	removed := removeDisk(t, node)
	waitUntil(t, func() bool { return len(listFailedPaths(node)) == 2 })
	require.NoError(t, os.Rename(removed, second))
	require.Equal(t, member.DiskId, waitForWorkingDisk(t, node, 1).DiskId)
	require.NotEqual(t, member.DiskId, node.Service.ListDisks()[0].DiskId)
	require.NoError(t, readShard(t, node, member, 1, 10))
}

func TestUnmountedDirectoryIsNeverFormatted(t *testing.T) {
	fileSystem := &mountFS{}
	node, _ := startWithTwoDisks(t, fileSystem)
	directory := node.Options.Directories[0]
	waitForFile(t, node.Options.Directories[1], "mounts")
	fileSystem.unmountedPaths.Store(directory, true)
	removeDisk(t, node)
	require.NoError(t, os.Mkdir(directory, 0o700))
	for range 3 { // The other disk remembers the mount point across restarts.
		fileSystem.waitForProbes(t)
		require.Equal(t, []string{directory}, listFailedPaths(node))
		require.NoFileExists(t, filepath.Join(directory, "disk-identity"))
		node.Stop(t)
		node = storagetest.Start(t, node.Options)
	}
	fileSystem.unmountedPaths.Delete(directory)
	waitForWorkingDisk(t, node, 0)
}

func TestMountDistanceCountsLevelsBelowAMountPoint(t *testing.T) {
	directory := t.TempDir()
	expected, err := volumefile.OSFS{}.GetMountDistance(directory)
	require.NoError(t, errors.Join(err, os.Symlink("/proc", directory+"/link")))
	for path, expected := range map[string]int{"/": 0, "/proc": 0, directory + "/link": 0, directory + "/missing/data": expected + 2} {
		actual, err := volumefile.OSFS{}.GetMountDistance(path)
		require.NoError(t, err)
		require.Equal(t, expected, actual, path)
	}
}

func TestUnsuitableReplacementIsLeftUnused(t *testing.T) {
	for name, prepareDisk := range map[string]func(t *testing.T, node *storagetest.Node, path string){
		"copy of a working disk": func(t *testing.T, node *storagetest.Node, path string) {
			for _, name := range []string{"mounts", "cluster-key", "scrub-state"} {
				waitForFile(t, node.Options.Directories[1], name)
			}
			require.NoError(t, os.CopyFS(path, os.DirFS(node.Options.Directories[1])))
		},
		"members without an identity": func(t *testing.T, _ *storagetest.Node, path string) {
			require.NoError(t, os.MkdirAll(filepath.Join(path, "members-0000000000000001"), 0o700))
		},
		"another cluster": func(t *testing.T, node *storagetest.Node, path string) {
			options := node.Options
			options.Directories, options.Server = []string{path}, rpctest.Start(t, "", nil).Server
			other, err := storage.Open(options)
			require.NoError(t, err)
			require.NoError(t, errors.Join(other.SetClusterID(testClusterID+1), other.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fileSystem, prepared := &mountFS{}, filepath.Join(t.TempDir(), "prepared")
			node, _ := startWithTwoDisks(t, fileSystem)
			prepareDisk(t, node, prepared)
			expected, _ := os.ReadFile(filepath.Join(prepared, "disk-identity"))
			removeDisk(t, node)
			require.NoError(t, os.Rename(prepared, node.Options.Directories[0]))
			fileSystem.waitForProbes(t)
			require.Equal(t, node.Options.Directories[:1], listFailedPaths(node))
			actual, _ := os.ReadFile(filepath.Join(node.Options.Directories[0], "disk-identity"))
			require.Equal(t, expected, actual)
		})
	}
}

// hangingFS blocks in the calls that name a path with hungPrefix, until the test ends.
type hangingFS struct {
	volumefile.OSFS
	resumed       <-chan struct{}
	hungPrefix    atomic.Pointer[string]
	hungLockCount atomic.Int64
}

func (h *hangingFS) waitIfHung(path string, onHang func()) {
	if prefix := h.hungPrefix.Load(); prefix != nil && strings.HasPrefix(path, *prefix) {
		onHang()
		<-h.resumed
	}
}

func (h *hangingFS) GetSpace(path string) (capacity, available int64, err error) {
	h.waitIfHung(path, func() {})
	return h.OSFS.GetSpace(path)
}

func (h *hangingFS) LockDirectory(path string) (io.Closer, error) {
	var err error
	if h.waitIfHung(path, func() { h.hungLockCount.Add(1); err = syscall.EIO }); err != nil {
		return nil, err
	}
	return h.OSFS.LockDirectory(path)
}

func TestHungDiskIsReplacedButNotOpenedTwice(t *testing.T) {
	t.Parallel()
	fileSystem := &hangingFS{resumed: t.Context().Done()}
	node, member := startWithTwoDisks(t, fileSystem)
	directory := node.Options.Directories[0]
	fileSystem.hungPrefix.Store(&directory)
	waitUntil(t, func() bool { return fileSystem.hungLockCount.Load() > 0 })
	fileSystem.hungPrefix.Store(nil)
	require.Never(t, func() bool { return len(listFailedPaths(node)) == 0 }, 2*time.Second, 10*time.Millisecond,
		"a call of the former store has not returned")
	removeDisk(t, node)
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NotEqual(t, member.DiskId, waitForWorkingDisk(t, node, 0).DiskId)
}

func TestSecondProcessCannotOpenAFailedDiskDuringAPendingWrite(t *testing.T) {
	t.Parallel()
	fileSystem, resumed := volumefile.NewMemoryFS(), make(chan struct{})
	node := storagetest.Start(t, storage.Options{FS: fileSystem, StallTimeout: time.Second, ProbeInterval: time.Hour})
	member := node.OpenMember(t, 0, 1, 0, false)
	defer close(resumed)
	fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation == volumefile.OperationWrite && filepath.Ext(path) == ".member" {
			<-resumed
		}
		return nil
	})
	go func() { _ = writeShard(t, node, member, 1, 10, false) }()
	waitUntil(t, func() bool {
		lock, err := fileSystem.LockDirectory(node.Options.Directories[0])
		return err == nil && lock.Close() == nil
	})
	second, err := storage.Open(node.Options)
	if err == nil {
		second.Close()
	}
	require.ErrorContains(t, err, "is in use")
}

func TestFailedDiskIsClosedAndReturnsOnlyOnceItWorks(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, ProbeInterval: time.Millisecond})
	require.NoError(t, node.Service.SetClusterID(testClusterID))
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 10, false))
	var failedWriteCount atomic.Int64
	fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation != volumefile.OperationWrite || filepath.Ext(path) == "" {
			return nil
		}
		failedWriteCount.Add(1)
		return syscall.EIO
	})
	require.ErrorIs(t, writeShard(t, node, member, 2, 10, false), object.NoSuchDisk)
	waitUntil(t, func() bool { return failedWriteCount.Load() > 10 && fileSystem.GetOpenFileCount() == 0 })
	metrics := gatherMetrics(t, node)
	require.Equal(t, []float64{1, 1}, []float64{metrics["failed"], metrics["failures_total"]})
	fileSystem.SetInterceptor(nil)
	waitForWorkingDisk(t, node, 0)
	require.NoError(t, readShard(t, node, member, 1, 10))
}

// gatherMetrics returns the values of a node with one disk, by short name and operation. That of a histogram is its count.
func gatherMetrics(t *testing.T, node *storagetest.Node) map[string]float64 {
	registry, values := prometheus.NewRegistry(), map[string]float64{}
	registry.MustRegister(node.Service.GetMetrics())
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			name := strings.TrimPrefix(family.GetName(), "rangestore_disk_")
			for _, label := range metric.Label[1:] {
				name += "/" + label.GetValue()
			}
			values[name] = metric.Gauge.GetValue() + metric.Counter.GetValue() + float64(metric.Histogram.GetSampleCount())
		}
	}
	return values
}

func TestMetricsDescribeTheDisk(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 50_000, false))
	fileSystem.FlipBit(fmt.Sprintf("/disk/members-%016x/000000000001-0.member", member.DiskId), 6000, 1)
	require.ErrorIs(t, readShard(t, node, member, 1, 50_000), object.ShardDamaged)
	metrics := gatherMetrics(t, node)
	for name, expected := range map[string]float64{"failed": 0, "damaged_members": 1, "capacity_bytes": 1 << 40, "scrub_progress_ratio": 1,
		"queue_depth": 0, "queued_write_bytes": 0, "operation_seconds/sync": 3, "operation_seconds/read": 1} {
		require.Contains(t, metrics, name)
		require.Equal(t, expected, metrics[name], name)
	}
	for _, name := range []string{"stored_bytes", "available_bytes", "transferred_bytes_total/read", "transferred_bytes_total/write"} {
		require.Greater(t, metrics[name], 50_000.0, name)
	}
}

func TestOtherClusterKeyIsNeverOverwritten(t *testing.T) {
	node, _ := startWithTwoDisks(t, nil)
	path := filepath.Join(node.Options.Directories[0], "cluster-key")
	waitForFile(t, node.Options.Directories[0], "cluster-key")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	node.Stop(t)
	node = storagetest.Start(t, node.Options)
	node.Service.SetClusterKey([]byte("other"))
	waitUntil(t, func() bool {
		current, err := os.ReadFile(path)
		return err == nil && string(current) != string(original)
	})
	node.Service.SetClusterKey([]byte("other"))
	node.Stop(t)
	formerPaths, err := filepath.Glob(path + ".former-*")
	require.NoError(t, err)
	require.Len(t, formerPaths, 1)
	preserved, err := os.ReadFile(formerPaths[0])
	require.NoError(t, err)
	require.Equal(t, original, preserved)
}

func TestLackOfDescriptorsPostponesJoiningAndFailsNoDisk(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
		if strings.HasSuffix(path, ".new") {
			return &os.PathError{Op: "open", Path: path, Err: syscall.EMFILE}
		}
		return nil
	})
	for range 2 {
		require.ErrorIs(t, node.Service.SetClusterID(testClusterID), syscall.EMFILE)
		require.Zero(t, node.Service.GetClusterID())
	}
	fileSystem.SetInterceptor(nil)
	require.NoError(t, node.Service.SetClusterID(testClusterID))
	require.False(t, node.Service.ListDisks()[0].IsFailed)
	node.Stop(t)
	require.EqualValues(t, testClusterID, storagetest.Start(t, node.Options).Service.GetClusterID())
}
