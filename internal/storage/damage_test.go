package storage_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func getFastScrubSettings() *pb.Settings { return &pb.Settings{ScrubIntervalUs: 1000} }

func listFailedPaths(node *storagetest.Node) (paths []string) {
	for _, report := range node.Service.ListDisks() {
		if report.IsFailed {
			paths = append(paths, report.Path)
		}
	}
	return paths
}

// interceptPrefix calls intercept for every operation on a path that starts with prefix.
func interceptPrefix(fileSystem *volumefile.MemoryFS, prefix string, intercept func(volumefile.Operation) error) {
	fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if strings.HasPrefix(path, prefix) {
			return intercept(operation)
		}
		return nil
	})
}

func failReads(readErr error) func(volumefile.Operation) error {
	return func(operation volumefile.Operation) error {
		if operation == volumefile.OperationRead {
			return readErr
		}
		return nil
	}
}

func TestBadDiskDoesNotStopTheNodeFromStarting(t *testing.T) {
	for _, diskErr := range []error{nil, syscall.ENODATA, syscall.EACCES, syscall.EBADMSG, syscall.ENOTCONN} {
		t.Run(fmt.Sprint("error=", diskErr), func(t *testing.T) {
			t.Parallel()
			fileSystem := volumefile.NewMemoryFS()
			node := storagetest.Start(t, storage.Options{FS: fileSystem, Directories: []string{"/bad", "/good"}})
			bad, good := node.OpenMember(t, 0, 1, 0, false), node.OpenMember(t, 1, 2, 0, false)
			require.NoError(t, errors.Join(writeShard(t, node, bad, 1, 10, false), writeShard(t, node, good, 1, 10, false)))
			node.Stop(t)
			var isHung atomic.Bool
			resumed, options := make(chan struct{}), node.Options
			if diskErr == nil {
				options.OpenTimeout = time.Millisecond
				interceptPrefix(fileSystem, "/bad/", func(volumefile.Operation) error { isHung.Store(true); <-resumed; return nil })
			} else {
				interceptPrefix(fileSystem, "/bad", failReads(diskErr))
			}
			node = storagetest.Start(t, options)
			require.Equal(t, []string{"/bad"}, listFailedPaths(node))
			require.NoError(t, readShard(t, node, good, 1, 10))
			node.Stop(t)

			waitUntil(t, func() bool { return diskErr != nil || isHung.Load() })
			fileSystem.SetInterceptor(nil)
			close(resumed)
			options.OpenTimeout = 0
			waitUntil(t, func() bool {
				lock, err := fileSystem.LockDirectory("/bad")
				return err == nil && lock.Close() == nil
			})
			require.NoError(t, readShard(t, storagetest.Start(t, options), bad, 1, 10), "the disk was not formatted")
		})
	}
}

func TestDiskFailsIfItHangsOrReturnsNothing(t *testing.T) {
	for _, isHung := range []bool{false, true} {
		t.Run(fmt.Sprint("hung=", isHung), func(t *testing.T) {
			t.Parallel()
			fileSystem := volumefile.NewMemoryFS()
			options := storage.Options{FS: fileSystem, GetSettings: getFastScrubSettings}
			if isHung {
				options.StallTimeout = time.Second
			}
			node := storagetest.Start(t, options)
			if isHung {
				interceptPrefix(fileSystem, "/disk", func(volumefile.Operation) error { <-t.Context().Done(); return nil })
			} else {
				fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
					if strings.HasSuffix(path, "disk-identity") {
						return failReads(syscall.ENODATA)(operation)
					}
					return nil
				})
			}
			waitUntil(t, func() bool { return len(listFailedPaths(node)) == 1 })
		})
	}
}

func TestScrubberContinuesAfterAnUnreadableMember(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	var settings atomic.Pointer[pb.Settings]
	node := storagetest.Start(t, storage.Options{FS: fileSystem, GetSettings: settings.Load})
	first, second := node.OpenMember(t, 0, 1, 0, false), node.OpenMember(t, 0, 2, 0, false)
	require.NoError(t, errors.Join(writeShard(t, node, first, 1, 5000, false), writeShard(t, node, second, 1, 5000, false)))
	directory := fmt.Sprintf("/disk/members-%016x/", first.DiskId)
	interceptPrefix(fileSystem, directory+"000000000001-0.member", failReads(syscall.ENODATA))
	fileSystem.FlipBit(directory+"000000000002-0.member", 6000, 1)
	settings.Store(getFastScrubSettings())
	for range 2 {
		waitUntil(t, func() bool { return slices.Equal([]uint64{1, 2}, node.Service.ListDisks()[0].DamagedVolumeIds) })
		require.Empty(t, listFailedPaths(node))
		node.Stop(t)
		node = storagetest.Start(t, node.Options)
	}
}

var stateFileDamages = map[string]func(path string, older []byte) error{
	"flipped bits": func(path string, _ []byte) error {
		content, err := os.ReadFile(path)
		content[20] ^= 1
		content[volumefile.BlockSize+20] ^= 1
		return errors.Join(err, os.WriteFile(path, content, 0o600))
	},
	"truncated":  func(path string, _ []byte) error { return os.Truncate(path, 30) },
	"emptied":    func(path string, _ []byte) error { return os.Truncate(path, 0) },
	"deleted":    func(path string, _ []byte) error { return os.Remove(path) },
	"older copy": func(path string, older []byte) error { return os.WriteFile(path, older, 0o600) },
	"replaced by rename": func(path string, older []byte) error {
		return errors.Join(os.WriteFile(path+".tmp", older, 0o600), os.Rename(path+".tmp", path))
	},
}

// Each of the two files is damaged in turn, so the disk keeps its members only if the first was repaired.
func TestDamagedIdentityFileIsRestored(t *testing.T) {
	for name, damageFile := range stateFileDamages {
		for _, isRunning := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/running=%t", name, isRunning), func(t *testing.T) {
				t.Parallel()
				directory := t.TempDir()
				node := storagetest.Start(t, storage.Options{Directories: []string{directory}, GetSettings: getFastScrubSettings})
				mainPath := filepath.Join(directory, "disk-identity")
				older, err := os.ReadFile(mainPath)
				require.NoError(t, errors.Join(err, node.Service.SetClusterID(5)))
				current, err := os.ReadFile(mainPath)
				member := node.OpenMember(t, 0, 1, 0, false)
				require.NoError(t, errors.Join(err, writeShard(t, node, member, 1, 10, false)))
				backupPath := filepath.Join(directory, fmt.Sprintf("members-%016x", member.DiskId), "disk-identity")
				for _, path := range []string{mainPath, backupPath} {
					if !isRunning {
						node.Stop(t)
					}
					require.NoError(t, damageFile(path, older))
					if !isRunning {
						node = storagetest.Start(t, node.Options)
					}
					waitUntil(t, func() bool {
						content, _ := os.ReadFile(path)
						return slices.Equal(current, content)
					})
					require.EqualValues(t, 5, node.Service.GetClusterID())
					require.NoError(t, readShard(t, node, member, 1, 10))
				}
			})
		}
	}
}

func TestUnreadableIdentityFileIsRestored(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 10, false))
	node.Stop(t)
	interceptPrefix(fileSystem, "/disk/disk-identity", failReads(syscall.ENODATA))
	require.NoError(t, readShard(t, storagetest.Start(t, node.Options), member, 1, 10))
}

func TestIdentityFileOfAnotherDiskIsReplaced(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, Directories: []string{"/first", "/second"}})
	first, second := node.OpenMember(t, 0, 1, 0, false), node.OpenMember(t, 1, 2, 0, false)
	require.NoError(t, errors.Join(writeShard(t, node, first, 1, 10, false), writeShard(t, node, second, 1, 10, false)))
	node.Stop(t)
	require.NoError(t, fileSystem.RenameFile("/first/disk-identity", "/second/disk-identity"))
	node = storagetest.Start(t, node.Options)
	require.NoError(t, errors.Join(readShard(t, node, first, 1, 10), readShard(t, node, second, 1, 10)))
}

func TestLostScrubStateStartsAPass(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		fileSystem := volumefile.NewMemoryFS()
		node := storagetest.Start(t, storage.Options{FS: fileSystem})
		member := node.OpenMember(t, 0, 1, 0, false)
		require.NoError(t, writeShard(t, node, member, 1, 5000, false))
		waitUntil(t, func() bool {
			names, _ := fileSystem.ListDirectory("/disk")
			return slices.Contains(names, "scrub-state")
		})
		node.Stop(t)
		fileSystem.FlipBit(fmt.Sprintf("/disk/members-%016x/000000000001-0.member", member.DiskId), 6000, 1)
		if isDeleted {
			require.NoError(t, fileSystem.RemoveFile("/disk/scrub-state"))
		} else {
			interceptPrefix(fileSystem, "/disk/scrub-state", failReads(syscall.ENODATA))
		}
		node.Options.GetSettings = func() *pb.Settings { return &pb.Settings{} }
		node = storagetest.Start(t, node.Options)
		waitUntil(t, func() bool { return len(node.Service.ListDisks()[0].DamagedVolumeIds) == 1 })
	}
}

// The directory has no backup of its identity, as after an upgrade, and no space for one.
func TestNodeStartsOnAFullDisk(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 5000, false))
	node.Stop(t)
	require.NoError(t, fileSystem.RemoveFile(fmt.Sprintf("/disk/members-%016x/disk-identity", member.DiskId)))
	fileSystem.SetCapacity(0)
	require.NoError(t, readShard(t, storagetest.Start(t, node.Options), member, 1, 5000))
}

func TestHungCreationFailsItsDiskAndIsAnswered(t *testing.T) {
	t.Parallel()
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem, StallTimeout: time.Second})
	resumed := make(chan struct{})
	defer close(resumed)
	fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
		if strings.HasSuffix(path, ".member") {
			<-resumed
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: node.Service.ListDisks()[0].DiskId, VolumeId: 1}, IsSealed: true}
	_, err := rpc.OpenMember.Call(ctx, node.Client, node.Address, request)
	require.ErrorIs(t, err, object.NoSuchDisk)
}

func TestScrubRepeatsAMemberAfterATransientError(t *testing.T) {
	t.Parallel()
	fileSystem := volumefile.NewMemoryFS()
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	member := node.OpenMember(t, 0, 1, 0, false)
	require.NoError(t, writeShard(t, node, member, 1, 5000, false))
	node.Stop(t)
	fileSystem.FlipBit(fmt.Sprintf("/disk/members-%016x/000000000001-0.member", member.DiskId), volumefile.BlockSize+2000, 0)
	_ = fileSystem.RemoveFile("/disk/scrub-state") // Without it, a pass starts at once.

	var settings atomic.Pointer[pb.Settings]
	options := node.Options
	options.GetSettings = settings.Load
	node = storagetest.Start(t, options)
	waitUntil(t, func() bool { return node.Service.ListDisks()[0].StoredBytes > 0 })
	var hasFailed atomic.Bool
	fileSystem.SetInterceptor(func(operation volumefile.Operation, path string) error {
		if operation == volumefile.OperationRead && strings.HasSuffix(path, ".member") && !hasFailed.Swap(true) {
			return syscall.ENOMEM
		}
		return nil
	})
	settings.Store(&pb.Settings{})
	waitUntil(t, func() bool { return len(node.Service.ListDisks()[0].DamagedVolumeIds) > 0 })
}
