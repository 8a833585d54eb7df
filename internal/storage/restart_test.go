package storage_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/storage/storagetest"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// slowOpenFS takes a seek's time to open a member, and records whether too many calls were blocked at once.
type slowOpenFS struct {
	volumefile.FS
	blockedCount, maxBlockedCount atomic.Int64
}

func (f *slowOpenFS) OpenFile(path string) (volumefile.File, error) {
	if strings.HasSuffix(path, ".member") {
		if count := f.blockedCount.Add(1); count > f.maxBlockedCount.Load() {
			f.maxBlockedCount.Store(count)
		}
		time.Sleep(8 * time.Millisecond)
		f.blockedCount.Add(-1)
	}
	return f.FS.OpenFile(path)
}

// Each load blocks a thread, and the runtime ends a process with 10,000 threads.
func TestComparisonsAfterARestartLoadFewMembersAtATime(t *testing.T) {
	t.Parallel()
	fileSystem := &slowOpenFS{FS: volumefile.NewMemoryFS()}
	node := storagetest.Start(t, storage.Options{FS: fileSystem})
	members := make([]*pb.MemberID, 300)
	for index := range members {
		members[index] = node.OpenMember(t, 0, uint64(index+1), 0, true)
	}
	node.Stop(t)
	node = storagetest.Start(t, storage.Options{FS: fileSystem, Address: node.Address})
	var group errgroup.Group
	for index, member := range members {
		group.Go(func() (err error) {
			switch index % 3 {
			case 0:
				_, err = rpc.SealMember.Call(t.Context(), node.Client, node.Address, member)
			case 1:
				_, err = rpc.GetMember.Call(t.Context(), node.Client, node.Address, member)
			default:
				_, err = rpc.ListShards.Call(t.Context(), node.Client, node.Address, &pb.ListShardsRequest{Member: member})
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Less(t, fileSystem.maxBlockedCount.Load(), int64(16))
}
